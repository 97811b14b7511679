# Going back to an earlier build by the manual left the log down

- **Found by** the model tester `steward` (`going-back-by-the-manual`).
- **It showed** when a backup from before an upgrade was restored with the earlier build. The other log nodes exited with `written by a later release of hopcheck`.
- **Cause.** The manual moves one node's `data_dir` away and lets the others set theirs aside. An earlier build can't open a later one's folder, even for that.
- **Fix.** The manual says to move every log node's folder away. The build that fails is already out, so no code here can mend it.
- **Test.** None in the suite, since it needs the earlier build. The tester saw it work with every folder moved.
- **Cost.** None is known. Nothing was measured.
