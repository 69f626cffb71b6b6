# The Go client's inputs went in a default order

**Found by** an independent tester, on real processes. A model that declares no inputs and reads them by place gave the Go client 10 wrong answers of 10. Beside a `sample_file`, every ranking query to such a model was `invalid`, and a worker with `--ranking-inputs` didn't start.

**Cause.** Without the flag, the worker sent `shopper`, `products` and `features`, in that order. A sample made it drop ranking queries altogether.

**Fix.** Such a version's signature says `unordered`, and the dispatcher answers its ranking queries with a `model error` that names the flag. No model is called. Flags that only rename inputs give no order, unless the features are the only one. A sample and the flag now work together.

**Cost.** A model that reads its inputs by name needs the flag too, if the Go client sends it ranking queries. Stock requests are as before.

**Test.** `TestARankingQueryIsRefusedUntilTheOrderOfTheInputsIsGiven`.
