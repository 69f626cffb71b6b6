# One shopper was scored by two versions

- **Found by** independent tests.
- **Showed** at 50:50: `"jos\u00e9"`, `-5` and `42.0` had one version by REST and another by gRPC, and `null` was a shopper's name.
- **Cause:** each protocol had its own reading of parameters. REST hashed the raw JSON text, and gRPC took a number's bits.
- **Fix:** both decode into one `parameter`, and only `Request.adopt` gives it a meaning. `wire.Shopper` places a name. An input named `shopper` had the same fault for signed and floating-point types, and now follows the same rule.
- **Shopper 0 in the Go client** can't be told from a field that was left out. Reading 0 as a shopper would send every query without one to a single version, so a canary would get all of them or none. A caller sets `HasShopper` to mean 0. A program that doesn't still has shopper 0 placed by the query's ID.
- **No rule avoids that field.** `Query{Shopper: 0}` and `Query{}` are one value, and must get one version and be spread. A pointer would break every program. Placing them by their inputs would still differ from REST, and reading 0 as none there would break its callers.
- **Tests:** `TestAParameterMeansTheSameByRESTAndGRPC`, `TestAShopperIsPlacedAlikeInEveryDatatype`, `TestShopperZeroCanBeToldFromNone`.
