# A request that the cloud gives no outcome

A request's money may be freed only when nothing of it is billed, or ever will be. EC2 keeps an outcome only for a call that it accepts,
so a rejected call says nothing of an earlier copy.

| option | | |
| --- | --- | --- |
| take a rejection for a refusal | An earlier copy may have launched, and its money is spent twice | breaks promise 4 |
| repeat until it is accepted | A misspelt instance type holds its money for ever | the old design |
| spend the token on an empty fleet, so that no copy can launch | It rests on EC2 accepting a capacity of 0, which we found no document for | not built |
| **keep track of doubt** | See below | built |

A leader knows every copy of a request that was saved in its own term. If each was throttled or drew a client error, none had an effect, and the request is
settled at once. That is the usual case. Any other copy is in doubt: one without a reply, one with a server error, and all that another leader may have sent.

A request in doubt that draws errors for 10 s is given up, but only while other calls succeed. In an outage of the whole cloud the stand-ins would be given up in turn, and
all would launch when it ended. It is still repeated, since a repeat is the quickest way to an outcome. Each repeat that is in doubt renews the doubt, so the repeats stop after 25 minutes.
The request is settled once listings have shown all its machines to have ended, or 25 minutes after the last doubt: 15 for the signature, and 10 for the listing.

While such a request keeps failing, its type counts as sold out. Otherwise each cooldown would end in another stuck request, until they held the whole budget.
