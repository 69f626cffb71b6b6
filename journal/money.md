# Never over budget: saving first, names and fences

This is the design of `ae0c69b`. [real-cloud.md](real-cloud.md) replaced its fences and listings.

## The problem

The cloud's ledger is the judge, and the cloud knows nothing of the budget. A saved version is easy to keep within it:
the state machine refuses any change whose pool costs more. The hard part is that the ledger can differ from the saved pool.
A reply is lost, a request arrives late, a leader dies between two steps, or doesn't know that it was deposed.

## Options

Only the last two were built. The others fall to the case beside them.

| option | the case that breaks it |
| --- | --- |
| Rent, then save what was rented | The leader dies in between, and its successor rents again |
| Save first, with the machine's name as idempotency key | A machine is saved, its rent is delayed, a budget cut drops it, and then the rent arrives |
| That, and the cloud refuses an older Raft term | The same, with one leader: its own abandoned request has the right term |
| That, with a fence of term and sequence number | The cloud freezes with a rent in its socket. No later fence reaches it, and a cut can't wait for ever |
| **That, and each rent expires on the cloud's clock** | Chosen |

The leader makes one call at a time, each with a higher fence. A term starts with a list, and so does the next call after one
that got no answer. Once that list is answered no earlier call can land, so the leader knows the whole ledger whenever it rents.
A name holds the number of the version that ordered it, so it is never used twice, even after a restore from a backup.

## Budget cuts

A cut must be saved together with the smaller pool, and draining machines count towards a pool's price. So the machines that
must go can't be *draining* in that version. They get a stage of their own, *evicted*: outside the pool, kept from new calls, and
released when their dispatcher reports them idle, or after at most 5 s. That left two holes, each with a guard and a test.
Each guard was then switched off, to see its test fail.

| guard | without it |
| --- | --- |
| The cloud checks fences | `TestDeposedLeaderCannotRent` fails |
| A cut waits until every rent call has ended or expired, and no new one starts meanwhile | `TestBudgetCutWaitsForARentOnItsWay` fails: the rent lands after the cut |
| Nothing is rented unless the ledger, evicted machines and orphans included, has room for it | `TestNothingIsRentedUntilTheLedgerIsUnderACut` fails: $65 an hour on a budget of $20 |

At first no test failed without the third guard, the random schedules included. Its test was written then.

## Evidence

The controller's tests run three real controllers and the real cloud in virtual time, and check the budget at every version and
every ledger entry. 1,500 random schedules of cuts, reclaims, killed, frozen and partitioned leaders, empty disks and a dying
cloud ended with the ledger equal to the pool. An earlier run of 100 had one that stalled. It had emptied a second disk before the
first had recovered, and the controllers stopped and asked for a backup, as they should. The schedules now lose one disk at a time.

## Rents that expire

At first a cut waited 3 s for a silent cloud and was then saved anyway, and I listed that as a gap that no controller could close.
The audit hit it on real processes: a frozen cloud woke half a second after a cut to $1.10, obeyed the old call, and billed $2.11.

Making the cut wait for the cloud would close it, but an operator must be able to cut the budget during an outage. So each list now
gives the cloud's time, and each rent carries an expiry 2 s ahead on that clock. The leader's copy of the clock can only be behind,
so it knows when the call is dead without hearing anything. The expiry is fixed before the leader confirms its majority, and so
before any successor's term began. A successor that can't reach the cloud therefore waits 2.5 s from the start of its term, which
closes the second gap, of a leader frozen between confirming and renting.

A provider whose clock was set back, or that stalled in its write, could still rent late. [That was fixed later](bugs/v11-stalled-write.md).
