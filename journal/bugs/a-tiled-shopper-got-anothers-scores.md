# A shopper that was sent for each product got another's scores

**Found by** an independent tester, who attacked [the rule for wildcards](../what-a-wildcard-covers.md).

**How it showed.** A model declares `shopper` as [-1], and reads only the first. Under `per_row=*`, callers that sent the shopper once for each product got another's scores in 168 of 200 answers. The last release does the same.

**Cause.** The rule that keeps shoppers apart held only for a shopper with one row. With more, `*` made it a row like any other.

**Fix.** `*` never covers the shopper, whatever its rows. It is a row only if `per_row` names it, or the probe has seen the model read the later ones.

**Cost.** Such queries go whole to a model whose scores don't show the probe a shopper's effect, until `per_row` names `shopper`. Three tests of the codec have such models: two now name it, and one expects whole queries.

**Test.** `TestAShopperForEachProductIsARowOnlyWhereItIsNamed` in `tensor`.

The same tester found the opposite, which the rule for wildcards had brought in. One shopper's queries of one product each were merged with a single shopper beside several rows, and a model that takes one for each row gave 58 wrong answers of 300, or rejected the calls. Such a part now has a call to itself: `TestQueriesOfOneProductAreNotMergedUnderOneShopper` in `codec`. That alone cost such a model nearly all of its capacity, so the probe now asks it too whether it refuses a single shopper, as it does a ranker. Making the query whole failed, since the last row of a split query looks the same.

A third tester found that a model which takes either form, as numpy does, now went whole, and refused 59% of a load that the last release held. The probe now also asks any model whether its scores follow later shoppers: `TestAModelWhoseRowsFollowTheirShoppersSharesCallsThoughItTakesASingleOne`.
A model that only echoed the shoppers in a second output passed that probe, so every output must now follow them.
