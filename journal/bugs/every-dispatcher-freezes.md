# The rating stands while every dispatcher is frozen

A reading of the promises raised it: capacity has fallen to nothing, and no lower rating is saved.

This design can't get it right. Controllers hear of machines only through dispatchers. A freeze of them all and a partition between them and the controllers give the same silence on open connections.
In the partition every query is still answered, so a rating of 0 would be under 80% of the limit and under a fixed demand, and each dispatcher would refuse its load when the link healed.
The promise asks for opposite things of two runs that a controller can't tell apart. A frozen host still completes TCP's handshake, but so does a proxy that has lost its far side.

So the rating stands, which harms no query: a frozen dispatcher would act on neither version. The saved version says that the leader can't reach any dispatcher.

It stays a known issue and not an edge, since registrars or workers could tell the two apart if they reported to the controllers. That hasn't been tried.
