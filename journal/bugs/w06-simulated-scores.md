# W6: a real model's cluster gave simulated scores

**Found by** an independent test: 80 of 80 queries got made-up scores before the first worker joined.

**Cause.** Only a real worker's arrival told the controllers that the model was real.

**Fix.** `profile` writes `real: true`. A cluster that is founded on such a catalog, or is sent one, gives simulated machines no batches from that version on. `sim` and `bench` clear the mark. On EC2 a worker with no `start` command and no `--simulate` already ended with an error; the manual said otherwise.

**Tests.** `TestAProfiledCatalogNeverGivesSimulatedScores`, `TestARealModelsCatalogRentsNoSimulatedMachine`, `TestARealModelsCatalogEndsASimulation`.

**Left.** A catalog that is written by hand needs the mark added.
