# Other weights kept a name that their peers' servers stated

**Found by** a reading of [an earlier fix](two-sets-of-weights-under-one-name.md), and then shown on real processes. One server named version 7. Another named none, had other weights, and its worker had `--model-version 7`. Of 1,000 answers, 461 to 500 had the wrong weights under that name, in one cell or two. Now none has.

**Cause.** Only machines that weren't sure of their name brought a fingerprint, so a lone one was compared with nothing.

**Fix.** While any cell has such a machine, each dispatcher asks one of that version's sure machines of each type for a fingerprint, and tells the other cells. A machine is sure if its server names the version or was made to load it, so shared machines count too.
A sure machine is taken to be right. One that it contradicts answers as `(unknown)`, even after the sure one has gone, and no longer costs its peers their name.

| option | why not |
| --- | --- |
| every worker brings a fingerprint when it joins | Every cluster would pay ten calls a join, and a connection between cells every 3 s. A server that crashes on made-up features would never join |
| name no version until the fingerprint has come | A pool with equal weights would lose its name for a moment at such joins |

**Cost.** Ten calls on the machine that is asked, each between its batches. A machine gives up after two surveys in a row have failed, since they may be what crashes its server. There are two new frames. A cluster in which every server names its version pays nothing.

**Tests.** `TestAMachineLosesANameThatASureOneInAnyCellContradicts`, `TestOtherWeightsDoNotKeepTheNameOfAServerThatNamesItsVersion`.

**Left.** The other weights keep the name until those ten calls have ended. Only the dispatcher remembers the verdict, so a machine that attaches again is compared again, with the machines that are there then.
