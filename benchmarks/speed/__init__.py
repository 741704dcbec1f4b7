"""The speed benchmarks, on one machine or on many. See docs/performance.md and docs/multi-machine.md."""
