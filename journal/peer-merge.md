# Cohorts merge deltas once, on peers

**Problem.** Full-model exchange for 1,200 clinics is 3.07 TB a round, or 3.4 hours on the coordinator's link.

**Options** (calculated for the `reference` links; accuracies from a preliminary study with 1,000 simulated clinics).

| Design | Best possible round | Accuracy | Expert transfers per clinic |
|---|---|---|---|
| Full-model FedAvg through the server | 6,144 s | 52.2%, 61.3% with momentum | 128 |
| FedMoE-DA: each expert averages with its five nearest | 2,048 s | 55.1% | 40 for 8 experts |
| Our selection and encoding through the server | 102 s | as below | 16 |
| One cohort per expert, merged on peers | 18 s | 63.2%, 66.8% with splits | 16 |

**Choice.** The last. It is also the only one in which "counted at most once" can be decided: a contribution has one
identity and one merge, whereas recursive averaging mixes it into every neighbour.

## Two roots instead of a root and a verifier

The first plan had one root compute the step and a second peer apply it. The second peer then also needs the step's rounding
error, 10 MB for a 20 MB expert, and the two run one after the other. We send the same plan to two peers instead. Every
operation is an elementwise IEEE 754 operation in a fixed order, so they reach the same three digests without talking to
each other. The cost is that each partial sum is sent twice (80 ms between hospitals, calculated). The gains are one role
instead of two, a check of the whole sum rather than of its last step, and two seeds for distribution.

A partial sum is requested on demand and named by its inputs, so hedging needs no coordinator: a root asks the group's
other holder, and as a last resort sums the contributions itself.

## The remainder's precision

At 4 bits a step's quantum is about 1/7 of its block's peak, and a contribution in a cohort of 700 is about 1/350 of it.
An 8-bit remainder would lose about 1/3,500 of the peak, a tenth of that contribution. At 16 bits the loss is 256 times
smaller, for half the bytes of float32. Partial sums use the same encoding.

## Codec speed

5 million weights, one core, measured: `int4` encodes in 5.4 ms and accumulates in 3.7 ms, with a relative error of
10.7% (`int8` 0.6%, `int2` 63%). Passes of 65,536 elements stay in the L2 cache. A round's 8 encodings and 8 applications
cost a clinic about 0.1 s of a 25 s round, so a native module was not worth its build.
