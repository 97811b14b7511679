# One report mended any number of refused ones with no readable `seq`

- **Found by** the model tester `warden`.
- **It showed** with two quoted `seq`s. Once the first was mended the switch was trusted, and the gate recorded a loop.
- **Cause.** Such a refusal followed all reports that had come, but wasn't counted among them.
- **Fix.** Each is counted. The leader knows one that is sent again by its text and its id, so a retry counts once.
- **Test.** `each_report_with_an_unreadable_seq_needs_one_of_its_own_however_often_it_is_sent`.
- **That fix made two bugs,** and has been replaced: see [garbled-reports-counted](garbled-reports-counted.md).
- **Cost.** The switch stays blind until each is mended.
