# The default memory budget followed a shared parent cgroup

**Found by** a review of the code against the sources of its libraries.

**Symptom.** By the library's source, a pod without a limit took two thirds of the memory of all pods of its host.

**Cause.** The library returns the lowest limit of all ancestors.

**Fix.** That applies only if the process's own cgroup has a limit.

**Cost.** A node with a limit only on its pod or slice gets 1024 MiB.

**Test.** `budget.TestLimitOfAParentCgroupIsNotTheProcessesOwn`.
