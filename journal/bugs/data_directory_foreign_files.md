# A first start deleted files of other programs

**Found by.** An independent, model-run test of storage.

**Symptom.** `server --data-dir` on a directory with an unrelated `incoming/` deleted that.

**Cause.** Recovery ran before anything had shown that the directory belonged to a server.

**Fix.** A directory without `IDENTITY` and `INVENTORY` is refused if it has contents under a name that the server uses. Refusing every nonempty directory would break deployments that keep the cluster file there. Recovery of `store/records/` also deleted unknown files, and now keeps them.

**Tests.** In `internal/server/storage`: `TestFilesOfOtherProgramsAreKept`.
