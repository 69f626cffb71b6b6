# A fatal query that was sent again cost two servers for each arm

**Found by** an independent tester: with two arms on shared servers, one request crashed three or four.

**Cause.** Its content was remembered for one version, and a request with no shopper goes to any.

**Fix.** It is remembered for the model. So a content that is fatal to one version is refused for the others too, for as long.

**Test.** `TestAFatalContentIsRememberedForEveryVersionOfItsModel`.
