# `--token` lost to the file in the environment

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** With `LACUNA_TOKEN_FILE` naming the admin token, `machines retire --token AYR` retired another site's machine
too.

**Cause.** The file always won, wherever each of the two came from.

**Fix.** A flag beats a variable. Both variables and no flag are refused. The Python client refuses both
variables too.

**Test.** `TestATokenOnTheCommandLineBeatsTheEnvironment`. It fails without the fix.

**Tried.** Both flags together were refused too at first. That broke callers who rely on the manual's word that the file wins,
and nothing is hidden there, so it was undone.
