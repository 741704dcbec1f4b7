# Launching 1,000 nodes, and leaving none behind

## Problem

`cluster up` must start 1,000 real nodes in under 30 s, restart single ones for the fault injector, and end them
all however it ends itself. Some of those nodes are not its children, because an outside tool may restart them.

## How nodes start

| Option | Start of 1,000 | PSS per active process |
|---|---|---|
| A fresh interpreter each (preliminary study, extrapolated from 100) | 61 s on 8 cores | 34 MiB |
| Fork (preliminary study, 100 processes) | 3.1 s, extrapolated | 18.5 MiB |
| Fork after `gc.freeze()` (preliminary study) | 1.6 s on 32 cores | 7.8 MiB |
| The product, which forks after `gc.freeze()` | 17.2 s on 6 cores | 14.7 MB |

The last row is one measured run of `cluster up --rounds 0` on 1,000 generated clinics (260,049 notes), on 6 cores
of a 32-vCPU AMD EPYC VM at a load average of 70 to 145. It includes checking every export, making 1,006 keys, and
each node reading its notes and joining over TLS; the study's processes did none of that.

`PYTHONPROFILEIMPORTTIME` showed that every node still imported `tomllib` and `encodings.idna` after the fork.
Preloading them alone lowered the mean PSS from 20.5 to 19.4 and 19.5 MB (`benchmark round --clinics 100
--rounds 1`, two runs each).

## Who forks

- **The launcher itself** is simplest, but it runs an event loop and copies state in threads, so a later fork for a
  restart is unsafe. After its own SIGKILL, `PR_SET_PDEATHSIG` would end its children, but nothing would end a node
  that an outside tool restarted. Not built.
- **`multiprocessing`'s fork server** does not tie its children to the launcher either. Not built.
- **A separate single-threaded parent in its own session** was chosen. It treats the end of its socket as the order
  to kill everything, and finds restarted nodes through their pid files. It signals such a pid only if that
  process's command line names the node's configuration. A node restarted from outside is missed only until it has
  written its pid file; the next `cluster up` on that state ends it.

## Addresses

Checking that a port is free does not separate concurrent clusters: a port is also free while its node is killed.
Each launcher therefore binds an abstract Unix socket per block of 64 ports. That lock has the same scope as the
ports (the network namespace) and disappears with its holder. The 127.x.y network follows from the block number.

## Wrong guesses

- A pause slot slept for zero seconds between two pauses, which still yielded to the event loop: for that instant
  too few clinics were paused. A test that samples on every loop iteration found it.
- Resuming after `revoke` waited ten minutes for a clinic that can never become ready. It is now a warning.
- Typer's own errors name the option but not the refused value, so the root command adds the value.
