// Package ledger keeps what a cloud bills within the budget, by one rule:
//
//	A machine counts at its price cap from the version that saves a request for it, until the cloud has said that it
//	will never start or that it has ended. A request is saved only if the sum of those caps fits the budget, and only
//	on saved proof that nothing is missing from that sum.
//
// A request is sent only after it is saved, and always unchanged. So whoever sends it, however often and however late,
// it launches only machines that are already counted. The proof is a count of the cloud (count.go).
//
// Counting what the cloud lists would not do. A leader that launches ten machines and crashes leaves a successor whose
// listing may not show them for minutes. That one would launch ten more.
//
// # A rental's life
//
//  1. The leader orders a machine, which waits in the pool as Queued.
//  2. Pick chooses the queued machines that the money and the cloud's rate limit allow. The leader saves a request for
//     them, under a new token.
//  3. Call sends each saved request until the cloud gives an outcome (launches.go). The leader reads that with Outcome,
//     and saves it.
//  4. Listings and notices say when the instance is warned, or has ended (listings.go). One that no version has a place
//     for is an orphan, and is released.
//  5. Release has the instance ended (releases.go). Its money is free once Billed is false, which is later if the cloud
//     has a minimum bill.
//
// A Ledger lasts for one term of leadership. It makes the calls to the cloud, and collects the evidence that lets the
// next version count less. No stale or partial listing takes any of that evidence back. It saves nothing, and reads the
// saved version only through a Keeper. journal/ledger.md has the designs that were tried.
package ledger
