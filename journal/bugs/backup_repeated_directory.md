# A new backup adopted a finished, divided one

**Found by** an independent, model-run test of backup and restore.

**Symptom.** `backup DIR` copied nothing into the directory of an old divided backup, and exited 0.

**Cause.** Only `manifest.json` marked a backup as finished, and a divided backup has none.

**Fix.** A command without `--slot` resumes only groups that are marked `is_undivided`, and `--groups` always needs `--slot`. Having the
last host write `manifest.json` would not cover hosts with a directory each.

**Test.** `backup.TestNewBackupRefusesTheDirectoryOfADividedOne`.
