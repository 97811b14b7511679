# A file that 0.5.0 had recorded was `undone` when run again after the upgrade

- **Found by** a model tester (`vault`), once, with no script.
- **It showed** as `undone` for the first line of a keyless file that sets a route and then replaces it.
- **Cause.** 0.5.0 kept no line for a step with no key, so the second line looked like another submission's.
- **Fix.** If the log has a line for neither step, the later one excuses the earlier as one of its own file would: if its verdict passes, and it is sent again behind it.
- **Test.** `a_file_whose_lines_the_log_lacks_passes_again_only_whole`, of the command. It uses reports, which have no lines either.
- **Cost.** Such a line alone is answered after 2 s.
