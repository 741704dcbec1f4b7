# Personal parts after a restart

**Problem.** A restarted clinic was ready, and predicted, as soon as it had every expert. It fitted its personal parts only afterwards: in the
background between rounds, or else when the open round closed. At a clinic whose labels differ from its peers', the first answer after a restart
differed from the last one before it by 0.45 in a probability, with the same versions.

| Option | Outcome |
|---|---|
| Store them in the state directory | Not built. They are as sensitive as notes, and an empty or old disk would still need a fit. |
| Wait for the fit at the closing | Not built. A clinic that restarts in a long round would not predict until its end. |
| Fit them as the last step of catching up | Chosen. The fit is that of a promoted release: passes until nothing changes, and at most 8. |

The wait ends if the trainer fails or is overdue, and after 30 s in any case, so a hung trainer does not stop predictions. An untrained network and a model without
personal parts do not wait. The added start-up time at 20 MB is not measured; one pass takes up to 0.6 CPU-s there.

**A wrong guess.** From the clinic's code alone, I concluded that nothing was fitted until the next round, after a rollback too, and added a
refit between rounds. Its test also passed without it: the coordinator repeats the closing in both cases. That refit is removed again.
