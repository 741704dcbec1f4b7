# Slow trainers, hung trainers and pauses

**Problem.** The next phase cancelled a round's task, so training that outlasted its round never contributed. A trainer that never
returned went unreported, and kept the process alive after SIGTERM. A process that was stopped during a write woke past
the write's deadline, and reported `disk_full`.

**Late work.** Training runs to its end, and its updates enter a later merge. The first idea was to stop awaiting a busy
trainer at once. With back-to-back rounds of 0.3 s, its base would be more than 8 merges old after 3 s, and the update refused. Rounds
therefore await it until the deadline, for as long as its result can be valid, and no longer.

**Slow or paused.** A count of missed rounds cannot tell the two apart. The watchdog measures running time against the round's deadline.

**Running time.** The monotonic clock advances while a process is stopped. Detecting a late timer misses a pause that ends just before
the deadline, and a ticking clock would wake idle clinics. A timeout instead elapses in four timers, each credited with at most its own length.
A pause of any length uses up a quarter, and an operation that ends within the first quarter costs no more than before.

**Exit.** Python joins its pool threads at exit, and daemon threads can abort inside PyTorch. A node's files are consistent at every instant, so
it leaves with `os._exit`.
