// Package shadow sends copies of a model's queries to a version with no weight, and compares its answers with those that the callers got.
//
// Its invariant is that a query is copied only after its own answer has been settled, and that nothing of a copy leads back to it. A copy has
// no ID, tenant or trace. It travels on connections of its own, by which a cell knows to take it only with room to spare, and to count it nowhere.
//
//	caller ──► ingress stage ──► watched call ──► this cell            the caller's answer leaves as it would have
//	                                  │ keeps the rows and the answer
//	                                  └─────────► any cell, by a router    the shadow version; its answer ends here
//
// sender.go has what is shared by all models, mirror.go one query's copy, and compare.go the figures. journal/shadow.md has the design.
package shadow
