// Package ration moves the cost of a flood from a dispatcher to the clients that send it.
//
// A refusal is a response, so it must still win its ID. But it needs none of the query's rows, and reading those is most of its cost.
// So a dispatcher that is short of CPU gives each connection whose queries it refuses a ration: a rate of queries with rows. The client
// sends the others without their rows, several to a wire.Bundle, and the dispatcher refuses those as it would have anyway.
//
// A dispatcher has an [Issuer], and a client a [Card] for each connection. Each tenant has one ration for the dispatcher's CPU, and one
// for the machines of each model version, so that a flood keeps back no query of another tenant or model. All of a tenant's connections
// are given the same rate, so the heaviest are held back first. One whose queries take under half the work of those that are refused
// gets as many more as make up for that. Work is products for the machines, and hostgate.Work for the CPU.
//
// # The control law
//
// The Issuer reviews a ration every 10 ms if 64 queries have come with rows, and after 100 ms in any case:
//
//	room = the rate at which queries are admitted     an average that follows a rise in 20 ms, and a fall in 200
//	rate = rate × 1.1 × room / the rate at which they come with rows      by a factor of 2 at most
//
// So a tenth more come than there is room for. That keeps the dispatcher full, and shows when it has more room. A ration begins after two
// reviews in a row that find over 15% refused, at the rate that would have filled the room in those. It ends at one that finds nothing kept
// back, and a tenth refused or less. A connection is told of a new rate once in 16 queries at most.
//
// For example, a client sends 90,000 queries a second to a dispatcher that admits 30,000. It is soon sending 33,000 with rows, of which
// 3,000 are refused. When the load falls to 30,000, all of it fits the ration at once.
//
// Only a refusal for want of room may count. If queries that are refused at any load did, each review would lower the rate again.
//
// journal/rations.md and journal/floods.md have the measurements.
package ration
