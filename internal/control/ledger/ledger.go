package ledger

import (
	"errors"
	"fmt"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

// CheckRequests returns why a version may not save new requests, or nil. The bill is the most that the cloud could bill with them.
func CheckRequests(requests []provider.Request, counted bool, bill, budget catalog.Money) error {
	if isOldClaim := len(requests) == 1 && requests[0].Claim; !counted && !isOldClaim { // which a log of format 7 may hold
		return errors.New("nothing may be requested until the cloud has been counted")
	}
	if bill > budget {
		return fmt.Errorf("with these requests the cloud could bill $%.2f an hour, on a budget of $%.2f", bill.USD(), budget.USD())
	}
	return nil
}

// Saved is what a ledger needs of the latest version.
type Saved struct {
	// Requests are those that aren't settled, oldest first.
	Requests []provider.Request
	// Counted says that the version has the proof. Rebuilding says that it has been restored, and takes orphans into its pool.
	// NoOrphans says that it knows of none, and Whole that it has the proof too.
	Counted, Rebuilding, NoOrphans, Whole bool
	// Empty says that the pool has no machines, and Rated that it has a rating.
	Empty, Rated bool
	Predecessors Predecessors
	Debts        []Debt
	// Founding says that the cluster may rent before a listing has begun a lag after its founding, or has a tag that is new, and that
	// no such listing has been read. Until then it looks for the machines of earlier clusters.
	Founding bool
	// First says that it has never rented, and that the operator has declared that no cluster came before it.
	First bool
}

// Keeper is whoever saves the versions.
type Keeper interface {
	Saved() Saved
	// Spare returns what the saved machines, requests and predecessors leave of the budget. It is negative while a cut is pending.
	Spare() catalog.Money
	// Cutting reports whether a budget cut is about to be saved.
	Cutting() bool
	// Wants reports whether any of a request's machines is still to join the pool.
	Wants(provider.Request) bool
	// MayRepeat reports whether the pool that is being rebuilt could take the machines of a request from before the restore.
	MayRepeat(provider.Request) bool
	// TypeOf returns what the catalog now says of a request's type, or nil.
	TypeOf(provider.Request) *catalog.Type
	// Lists reports whether the version has a machine with an ID, and Owns whether it has also saved that instance's launch.
	Lists(id string) bool
	Owns(provider.Instance) bool
	// Foreign reports whether a token is another cluster's.
	Foreign(token string) bool
	// Vet reports whether the versions that launched and released an instance are known. If not, the term is over.
	Vet(provider.Instance) bool
	// Serving returns the ID of one machine that serves, if there is any.
	Serving() []string
	// Confirm tells whether a majority still accepts this leader.
	Confirm(done func(leads bool))
	// Changed says that an instance has ended or been warned, and reports whether that concerns the saved version.
	Changed(id string) bool
	// Wake asks for a new version to be drafted, since there is something to save.
	Wake()
}

// Ledger is what one leader has learned from the cloud. Call its methods on the node's goroutine.
type Ledger struct {
	env    node.Env
	cloud  provider.Provider // nil if nothing is rented
	keeper Keeper
	// began is when the term began.
	began  time.Duration
	closed bool
	// onlyReleases is set in a Releaser.
	onlyReleases bool

	calls
	listings
	launches   launches
	releases   releases
	foreigners foreigners
	marks      marks
	debts      map[string]*owing // by token
	// countingSince is a time by which all was asked for that the saved epoch may not know of.
	countingSince time.Duration
}

// New returns the ledger of a term that begins on a version. It makes no call until Call.
func New(env node.Env, cloud provider.Provider, keeper Keeper, version uint64) *Ledger {
	now := env.Now()
	l := &Ledger{env: env, cloud: cloud, keeper: keeper, began: now, countingSince: now, debts: map[string]*owing{}}
	l.calls = calls{reached: now, unanswered: node.Never, lastErrors: map[string]string{}}
	l.listings = listings{listedFrom: -1, instances: map[string]instance{}, orphans: map[string]provider.Instance{}}
	l.foreigners = foreigners{predecessors: map[string]struct{}{}, prices: map[string]catalog.Money{}}
	l.marks = marks{generations: map[string]uint64{}}
	l.launches = launches{
		pacer: newPacer(env), attempts: map[string]*attempt{}, inherited: version, last: now,
		faults: map[string]int{}, cooldownUntil: map[string]time.Duration{},
	}
	l.releases = releases{pacer: newPacer(env), waiting: map[string]release{}, timer: env.NewTimer(l.Call)}
	if cloud != nil {
		if terms := cloud.Terms(); terms != nil {
			l.setTerms(terms)
		}
		cloud.Watch(l.hearNotice)
	}
	return l
}

// Close ends the term. No launch or release is begun after it.
func (l *Ledger) Close() {
	l.closed = true
	if l.cloud != nil {
		l.cloud.Watch(nil)
	}
}
