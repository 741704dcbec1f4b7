# The test suite on two cores

`make test` should pass in a fresh clone on two cores within ten minutes. That aim is missed under load: it passes 2,012 tests in 18 min 21 s, after
1 minute of installation, and uses 2,020 CPU-seconds. Without PyTorch and promtool it reports 8 skips.

All figures are from one 32-core AMD EPYC virtual machine that other work kept at a load average of 50 to 200. The runs were pinned with
`taskset` and had priority. A later run without priority, at a load average of about 20, passed 2,034 tests in 17 min 52 s.

## Where the time goes

Each file was run alone, with its child processes counted. The whole suite, with PyTorch, took about 3,000 CPU-seconds.

| File | CPU-seconds |
|---|---|
| `deterministic/test_schedules.py` | 410 |
| `upgrade/test_released_networks.py` | 346 |
| `faults/test_damaged_files.py` | 311 |
| `checker/test_training.py` | 117 |
| `coordinator/dashboard/test_operator_steps.py` | 102 |
| About 50 more files, most with real clusters | 10 to 96 each |

## Options

| Option | Result |
|---|---|
| Sweeps over seeds, mutations and matrices only in `make test-all`, which CI runs | Chosen. `make test` then took 19 min 24 s and 2,108 CPU-seconds. The whole suite had reached 57% of its tests when it was stopped after 22 minutes, without priority. |
| One Chromium window for a module's tests | Chosen. Ten pages cost 5.2 CPU-seconds instead of 16.3. |
| Fewer imports | Not done. A clinic imports for 0.60 s, of which 0.17 s are its own 236 modules, none above 11 ms. The rest is aiohttp, NumPy, Typer, cryptography and the standard library. |
| A faster simulation | Not done. No function has more than 2% of its profile. |
| A fork server for the roughly 750 interpreter starts | Not built. It could save about 400 CPU-seconds (calculated), but would shorten every outage in the fault tests, and hide missing imports. |
| More workers | Not tried. Three already use 90% of both cores. |

The wrong guess was that a few fixtures dominate. They were a third, and the rest is about 50 files that each test another feature on real processes.

## Intermittent failures

They were found by repeating the suite under load, and by reading the tests.

| Test | Cause | Fix |
|---|---|---|
| A released network resumes: a clinic logged `corrupt_blob` for a step on a healthy disk | A node exits without joining its threads, and cached files were written in place. A test with `RLIMIT_FSIZE` reproduces the truncated file. | They are written under a temporary name. |
| The same test (found by reading) | It started nodes on ports whose reservation had ended with the launcher. | It reserves them again. |
| `serve` (found by reading) | It used a closed ephemeral port. | A reserved port. |
| A damaged ledger copy: 2 of 2 runs of the suite, once ledger reads no longer caused a write | The coordinator was killed before its periodic write. | The test waits until the copy has the batch. |
| A witness's damaged row | The fixture's compactor was still reading. | The fixture waits for its last read. |
| Codec tests with warnings as errors | A `ResourceWarning` for any other code's garbage failed them. | Warnings from finalizers are reported only. |

At a load average of 140, seven nodes that imported PyTorch at once needed about 40 s to open their databases, and the upgrade test's 60 s expired. That limit is unchanged.

The in-process simulations run under a random `PYTHONHASHSEED`. That was suspected after one failure of `two-roots-paused`, wrongly: it had the
same times under every hash seed, failing at one commit (8 seeds) and passing at a later one (24). 313 simulation and coordinator tests pass under 8 hash seeds.
Six copies of 276 tests with sockets and timers pass at once on one core.

## Injected stalls

Plain repetition rarely shows a race, so a scratch module stalled each node at random for up to 0.04 to 0.25 s, a fifth of the time. It also delayed 15% of
thread-pool jobs, and the tests polled every 4 ms. That found two bugs in the product, [a deadlock](bugs/fork-inherits-openssl-lock.md) and
[a needless download](bugs/released-blob-hides-step.md), and these in tests:

| Test | Cause | Fix |
|---|---|---|
| A restarted reader downloads nothing | It was killed after it served a version, but before it had written it. | The test waits for the file. |
| An author restarts between save and merge | The restart takes 1.1 s, and after 2 s the open round no longer awaits the clinic. | The test measures the restart, and after a slow one waits for the merge and the download. |
| Upload slots | Each round's report resets the peak, and background downloads take only half of the slots. Starting the reads earlier alone made it worse: 9 of 12 runs failed. | The reads precede the merge, and the peak includes the reports. 24 of 24 runs passed. |
| The vocabulary on resumption | `/v1/status` answers before all experts are loaded. | The test waits for `/readyz`. |
| Certificate renewal | With 16 workers on 6 cores, replacing the witness took 57 s, and the 30 s certificates expired. | None: that limit is unchanged. |

## Repeated schedules

In one of seven runs of all directed schedules, `wipe_clinics_in_loop` could not delete a clinic's directory. That clinic's log showed that it was still running.
The schedule waits only for its last node to start, and on the busy machine another had not written its pid file yet, so the kill went to its predecessor's pid.
`kill_nodes` now also kills the processes that the harness has started for those nodes. The schedules are unchanged.
