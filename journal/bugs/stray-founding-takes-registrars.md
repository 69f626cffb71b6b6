# A mistaken founding took over the running dispatchers' registrars

**Found by** an independent tester.

**How it showed.** A controller lost its disk and founded a cluster on its first flags. The dispatchers refused its versions, but switched to its registrars. 20 of 20 IDs were answered again, or none at all.

**Cause.** Registrars and reservers took any lineup with a higher number, and a founding numbers its own by the time.

**Fix.** A reserver takes lineups and votes only from its own cluster. A registrar goes over to another only once its own is silent, and then acts as if it had restarted. So a cluster that is founded on running registrars waits 6 to 8 s.

**Test.** `TestALaterFoundingTakesNeitherAReserverNorARegistrarThatIsInUse`, `TestRegistrarsGoOverToAnotherClusterOnceTheirOwnIsSilentAndKeepTheirKeys`.
