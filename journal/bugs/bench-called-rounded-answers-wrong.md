# `bench` called a BF16 model's right answers wrong

- **Found by:** a trial with DCN-v2 in BF16.
- **How it showed:** 52 of 1,997 answers were `wrong`, though none differed from a direct call's by more than 1.2e-7.
- **Cause:** It compared every bit, and the model's kernels round differently for each size of batch.
- **Fix:** It measures each output's tolerance by direct calls that merge and split its queries, and caps that at a quarter of the output's standard deviation. `--tolerance` overrides it.
- **Tests:** `TestRightAnswersPassAndAnotherProductsScoresDoNot`.
- **What failed, or was guessed wrong:** A tolerance by datatype isn't enough, since that model's output is FP32. One wide enough for any FP32 output would stop checking exact models in every bit.
