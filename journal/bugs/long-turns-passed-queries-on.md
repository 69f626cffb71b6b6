# A gateway that was short of CPU passed its queries on

**Found by** counting frames in `bench peak --scale 0.5 --protocol grpc` on a starved host. A quarter of the queries crossed two dispatchers, where 3% do on a quiet one.

**Cause.** A token bucket keeps a cell's fair rate at home, and held 3 ms of its work. A turn of the loop brings all that has arrived since the last. So a turn of 10 ms looked like a burst, and most of it was passed on, which made the others' turns longer too.

**Fix.** The bucket is deeper by the time that a query has waited, up to a quarter of its deadline. Its rate is unchanged, so a real burst is still shared at once.

**Test.** `TestQueriesThatWaitedForALongTurnStayAtHome`, in which 56% stayed before.
