# Narrowed drafts of intents are already broken

**Found by** the model tester `engine` (`suggest-narrowed`; cause `narrowed-without-mirrors`).

**How it showed.** `intents suggest --vrf red` printed an intent that `audit` found broken at once, and no `reach` for any overlay prefix.

**Cause.** Its engine held only the narrowed routes, so a packet that a rewrite took elsewhere counted as lost.

**Fix.** It holds all routes. From a cluster it still fetches only the narrowed ones, unless one of those rewrites to outside them.

**Test.** `questions::narrowed_drafts_follow_a_rewrite_out_of_their_prefix`.

**Cost.** Memory for the whole tables, in files and beside rewrites.
