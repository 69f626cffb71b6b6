// Package fair decides who loses when a cell has less machine time than it is asked for. It does no I/O, reads no clock and
// knows no rating: the capacity that it divides is the one that the cell has measured.
//
// The matching policy has one real queue, and work that has joined it can't be held back later. So a Queue plays an ideal fair
// server beside the real one. Accounts nest: a model version has tenants, and a tenant has senders. Admitted work is added to
// its account's debt, and the ideal server pays the debts off by weight (generalized processor sharing). A debt is only a number,
// and no query waits here.
//
// The law is that an account loses by how far it is in debt, and by how full the real queue is:
//
//	burst = max(14 × variance, 5 × √(variance × share × capacity × 50 ms))    the debt that chance explains
//	lead  = debt ÷ burst
//	score = lead × (1 + load) ÷ 2                                              load is 1 when the real queue is as long as it should get
//
//	lead ≤ 1             the account is within its share, and loses nothing here
//	lead > 1             it is over its share, and the policy takes its queries only with room to spare
//	1.8 < score < 2.5    its lists are cut, where their callers allow it, from whole down to their least
//	score ≥ 4            its queries are refused
//
// A debt is never paid more slowly than its account's share of the capacity, so no flood puts another account in debt.
//
// For example, a cell scores 1,000,000 products a second, and its tenants web and bulk have weights 3 and 1. Web sends 600,000 and
// bulk 2,000,000. Web's debt is paid at up to 750,000 a second, so it stays near 0. Bulk's is paid at the 400,000 that web leaves,
// so its score soon reaches 4, and from then on a fifth of its work is admitted.
//
// journal/one-fair-queue.md has what each rule gains, and the designs that lost.
package fair
