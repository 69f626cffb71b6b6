# A small pool refuses a few queries after an overload

**Still open.** `TestKnownIssueASmallPoolRefusesNothingOnceAnOverloadHasEnded` shows it.

The cell keeps to its limit for an overload until a lull shows that the overload has ended. If the first second at the rating is busy by chance, there is no lull.
On 80 seeds, about 2 queries were refused after the end, and 28 on the worst, which is just over 1% of a window.

**Tried:** giving a lull more or less worth. It changes nothing but which way the worst seed falls, so `lullWorth` stays at 7.

| `lullWorth` | mean refused | most | seeds of 80 that break promise 2 |
| --- | --- | --- | --- |
| 3 | 2.1 | 23 | 0 |
| 7 | 2.0 | 28 | 1 |
| 14 | 2.0 | 30 | 1 |
| 28 | 1.9 | 30 | 1 |

**Also tried:** remembering the overload's rate for five deadlines, so that a load at the rating keeps counting as a lull. It passed the test's 40 seeds, and of 600 only 63 refused anything, against 178.
But 6 of the 600 broke the promise either way, and the worst second fell from 87% in time to 78%, probably because the overload's own lulls then leave a longer queue. It was taken out.

No rule can remove the last cases: a refusal is due at once, and a second at the rating can bring as many queries as one of the overload did.
