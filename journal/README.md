# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time, and
[the manual](../README.md#documentation) describes today's. [bugs/](bugs) has one entry for each cause of bugs. The testers were models.

- [The 2.5-second round](short-round.md)
- [`revoke` and `leave` give up no last copy](last-copies.md)
- [Abstention](abstention.md)
- [Adding witnesses to a running ledger](witness-addition.md)
- [The approval gate and the upgrade order](approval-gate.md)
- [Attribution from the masked sum](sum-attribution.md)
- [Auditing a network that keeps running](audit.md)
- [Automatic failover](failover.md)
- [Background moves, the round's close and the trainer's CPU priority](background-moves.md)
- [The benchmark workload](synthetic-workload.md)
- [Bounding one clinic's influence](faulty-clinic.md)
- [The built-in model and its optimiser](builtin-model.md)
- [The built-in model's batches](batch-prediction.md)
- [Busy peers that count as stalled](busy-peers.md)
- [The byte meter against an outside count](byte-meter.md)
- [Check of 0.5.0 as a user](user-check-of-0.5.0.md)
- [Check of the model replacement, and of the test changes in 0.4.0](test-changes-in-0.4.0.md)
- [Check of the promises after the round's redesign](promises-in-0.4.0.md)
- [Check of the promises with 1,000 clinics and power losses](promises-in-0.5.0.md)
- [Check of the test changes in 0.2.1](test-changes-in-0.2.1.md)
- [Check of the test changes in 0.5.0](test-changes-in-0.5.0.md)
- [Checking trainers' contributions from outside](traced-trainers.md)
- [A clinic that restarted on a full disk refused its intact approved model](renumbered-adoption-full-disk.md)
- [A clinic's own time in a round](clinic-cpu.md)
- [Clocks, proxies, telemetry and old dependencies](host-environment.md)
- [The closed vocabulary and text normalisation](closed-vocabulary.md)
- [Cohorts merge deltas once, on peers](peer-merge.md)
- [Comparing a release before its promotion, and attributing actions](release-gate.md)
- [Comparisons on the same links](comparisons.md)
- [Compiled kernels for BERT's layers](transformer-kernels.md)
- [Compiled kernels for the neural encoder](neural-kernels.md)
- [Contradictions between the pages, and narrowed promises](contradictions.md)
- [A contribution's path through its holders](holder-path.md)
- [Coordinator CPU and clinic CPU](control-plane.md)
- [The coordinator's byte allowance](byte-allowance.md)
- [The coordinator's core with masks, domains and pauses](coordinator-with-masks.md)
- [The coordinator's cost per contribution, and its size](coordinator-per-contribution.md)
- [The coordinator's work between a round's opening and its announcement](coordinator-critical-path.md)
- [The coordinator's work between a round's opening and its last heads](round-peak.md)
- [The critical path from a trained delta to an installed version](critical-path.md)
- [A custom model with 64 experts of 20 MB](large-custom-models.md)
- [Damaged files](damaged-files.md)
- [The dashboard's data and its token](dashboard.md)
- [Dated exports and workbooks](dated-exports.md)
- [Declared capacity](declared-capacity.md)
- [Declared columns](declared-columns.md)
- [The default model's round at 1,000 clinics](default-round.md)
- [Deleting deferred remainders, and migrating the networks that have them](migration.md)
- [Design review after the round redesign](design-review.md)
- [Deterministic simulation](deterministic-simulation.md)
- [Differential privacy](differential-privacy.md)
- [The directed check](directed-check.md)
- [Directed schedules after the byte limiter](hourly-directed-schedules.md)
- [An empty witness does not vote](empty-witnesses.md)
- [Enrolment, and the witnesses' bootstrap](enrolment.md)
- [Every part of a note is used or reported](note-reading.md)
- [Every read of a ledger copy is verified](ledger-damage.md)
- [Exact sums on the public basis](exact-sums.md)
- [An expert is trained only where a batch will follow](few-authors.md)
- [False displays of the dashboard](dashboard-displays.md)
- [Fault tests on real processes](fault-tests.md)
- [Fewer duration constants](durations.md)
- [FHIR Bulk Data as a source](fhir-source.md)
- [The final check](final-check.md)
- [Final refusals, an assumed first norm, and weights by clinic](final-refusals.md)
- [The fourth final check](final-check-4.md)
- [The frame path](frame-path.md)
- [Front-end processes for the coordinator](front-ends.md)
- [Full size and real faults on many machines](multi-machine.md)
- [The gate](gate.md)
- [A group is reported, checked and stored together](group-saves.md)
- [Heads for everybody, through home relays](relays.md)
- [Health reporting](health-reporting.md)
- [The history checker](history-checker.md)
- [Holders in different failure domains](failure-domains.md)
- [Holders, groups and distribution](placement.md)
- [The hot expert is summed before its last author](early-batches.md)
- [Isolating prediction](prediction-isolation.md)
- [A key is rotated in two ledger records](key-rotation.md)
- [Large sites](large-sites.md)
- [The last seconds of a round](round-tail.md)
- [Late clinics after splits, and the CPU time of `tiny`](late-clinics.md)
- [Launching 1,000 nodes, and leaving none behind](launcher.md)
- [The ledger lives on witnesses](ledger.md)
- [The ledger's size and cost](ledger-size.md)
- [Links outside the nodes](link-emulator.md)
- [Low-rank updates](low-rank-encoding.md)
- [A masked contribution enters one sum, fixed in the ledger](sealed-batches.md)
- [Masked contributions](masked-contributions.md)
- [Matching](matching.md)
- [Measuring the round as it is deployed](deployed-benchmark.md)
- [Memory per clinic](memory.md)
- [The merge rule, bad updates and encodings](merge-rule.md)
- [The models' coordinates](model-coordinates.md)
- [A network after 1,000 merges](long-life.md)
- [The neural model's hidden layer in integers](integer-products.md)
- [The neural model](neural-model.md)
- [Nodes behind load balancers, proxies and NAT](network-equipment.md)
- [The note generator](note-generator.md)
- [Notes of experts with too few authors](rare-experts.md)
- [One delta counts once](duplicate-deltas.md)
- [One domain rule that does not depend on availability](domain-rule.md)
- [One limiter for the server's bytes](byte-limiter.md)
- [One note for each visit](visit-identifiers.md)
- [One package for migrations, and wire protocol 4](migrations.md)
- [One table of blobs](blob-table.md)
- [Packages, and merges in factor space](packages.md)
- [Personal parts after a restart](personal-parts.md)
- [A pilot's disk](pilot-disk.md)
- [The public basis, its ranks and the merge rule](public-basis.md)
- [The PyTorch adapter](pytorch-adapter.md)
- [The quality misses](quality-tuning.md)
- [Random schedules with settings and operator commands](operator-schedules.md)
- [Reaching a clinic from other systems](integration.md)
- [Reading exports](reading-exports.md)
- [Reads are confirmed by a majority, not by a clock](confirmed-reads.md)
- [A recovery from stale witnesses needs consent](stale-recovery.md)
- [A recovery proves that it has every committed record](recovery-proof.md)
- [Recovery time of a large network](recovery-time.md)
- [A release carries all that it needs to read a record](releases-carry-their-model.md)
- [Release control](release-control.md)
- [Remainders through splits and rollbacks](remainders.md)
- [Replacing the model of an enrolled fleet](model-replacement.md)
- [Restoring the weakened fault tests](restored-fault-tests.md)
- [Review of assumptions and structure](review.md)
- [A review of differential privacy, the health record's interfaces and key rotation](privacy-and-ehr-review.md)
- [Review of the last fixes of 0.4.0](review-of-late-fixes.md)
- [Row boundaries](row-boundaries.md)
- [The second final check](final-check-2.md)
- [Secure aggregation of shared updates](secure-aggregation.md)
- [A served model is one immutable bundle](served-bundle.md)
- [Serving from packages](serving-packages.md)
- [Slow peers, mass pauses and small networks](hedging.md)
- [Slow trainers, hung trainers and pauses](late-training.md)
- [A snapshot replaces no copy before a comparison](forked-ledgers.md)
- [The speed of reading notes](reading-speed.md)
- [Spelling correction and the scope of a negation](spelling-and-negation.md)
- [A SQL source is a CSV file that the clinic writes](sql-source.md)
- [Storage peers](storage-peers.md)
- [Structured columns](structured-columns.md)
- [Subscriptions at the current roots](step-routes.md)
- [Suspected limits of masks and of the fleet](suspected-limits.md)
- [The test suite on two cores](test-suite.md)
- [The third final check](final-check-3.md)
- [Timings before and after tuning](timings.md)
- [Tokens for a restart of all nodes](restart-tokens.md)
- [The training's tail, and the transformer's optimiser](training-tail.md)
- [The transformer contains the built-in model](transformer-blend.md)
- [The transformer model](transformer-model.md)
- [The transformer's cohort expert, and its last tenths](transformer-cohorts.md)
- [The transformer's round on one core](transformer-speed.md)
- [Transport](transport.md)
- [Tree or stripes for a hot expert](reduction.md)
- [The two-note rule](two-note-rule.md)
- [Users' own models](users-own-models.md)
- [What has no copy is reported, and blocks nothing](lost-blobs.md)
- [When repair has finished](repair.md)
- [Where a round's time goes at 1,000 clinics](round-at-scale.md)
- [Where a small network's tokens went](token-waits.md)
- [The whole model at every clinic](local-model.md)
- [Whom a round waits for](stragglers.md)
- [Why 30 clinics score less than with 0.2.2](small-network-accuracy.md)
