# `forestamp check` ignored the first SIGTERM or SIGINT

Found by an independent, model-run reading of the commands.

**Cause.** The first signal only cancels the command's context, which the check did not observe.

**Fix.** The command returns when its context ends. The check writes no file, so it needs no cleanup.

**Test.** `TestCheckCommandEndsWhenCanceled`.
