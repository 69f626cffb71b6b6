# A ration cut a light sender for another's flood

**Found by** an independent tester.

**How it showed.** With no tenants, one Go client sent 3,000 queries of 10 products a second, and another flooded with queries of 500. The first had 45 to 72% in time. The last release gave it 99%.

**Cause.** A ration was one rate in queries for all connections. It settled at the flood's share of large queries, about 900 a second, and the light sender was told the same.

**Fix.** A connection whose queries take under half the work of the refused ones is given as many more as make up for that. Others keep the common rate, so chance differences among like senders move nothing.

Telling only the connections that had been refused was the other option. The light sender has about 1% refused, so it would soon have been among them.

**Test.** `TestManySmallQueriesAreNotKeptBackForAFloodOfLargeOnes` in `ration`.
