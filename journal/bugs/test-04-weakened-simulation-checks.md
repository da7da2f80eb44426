# The simulation retried `IndexNotFound` without a limit, and accepted leaked quantizers

Found by the code review. Both checks were loosened when splits were added.

**Fix.** The workload repeats a request after `IndexNotFound` only if the name now has another id. Otherwise the checker fails the run.
A quantizer of an ancestor must be named by a manifest of the current index.

The directed simulations and 256 random seeds pass with both, so they had hidden no bug there. Neither was checked with a seeded defect.
