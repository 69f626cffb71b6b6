# A model named `ranker` failed requests for `scores`, if it took one shopper and declared no outputs

**How it showed.** The model declared `shopper [1]`, or no shopper, and called its output `predict`. A stock request for the output `scores` got `model error`, though the manual says that it is then a ranking query.

**Cause.** The probe noted the output's name only while it tested a shopper of shape `[-1]`.

**Fix.** It also looks for the other models that declare their inputs. A model that declares none still gets such a request unchanged, and the error now names `--scores-output`.

**Test.** `TestARankerWithNoOutputOfThatNameIsAskedForScores`.
