// Package provider is the narrow interface to a cloud that rents machines, and the client of the simulated cloud.
//
// The interface asks for nothing that EC2 lacks. A call that got no answer may take effect at any later time, a listing
// may be stale, and a notice may never come. Package lab/providertest checks a provider against the rest of the contract.
package provider

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// Provider rents machines for one cluster. It tags them as that cluster's, and neither shows nor ends any others in the
// account. Calls may overlap. Each ends with exactly one call of done, on the node's goroutine and never inside the call.
//
// An error settles nothing: an earlier copy of the call may still take effect, and so may this one unless the error
// wraps ErrRejected. The caller backs off and repeats it, so a provider needs no retries of its own.
type Provider interface {
	// Launch starts a request's machines, or some of them. The first outcome under a token is final: every repeat of the
	// request returns that outcome and launches nothing. A provider may drop a call that reaches the cloud after
	// expires, a time on the node's clock, but it doesn't have to.
	Launch(r Request, expires time.Duration, done func(Outcome, error))
	// Withdraw gets the final outcome of a request that is no longer wanted. If it has none yet, a cloud that can
	// cancel a token makes that outcome ErrWithdrawn. On any other cloud, Withdraw is the same as Launch.
	Withdraw(r Request, done func(Outcome, error))
	// Release ends instances, and returns the IDs of those that are sure to have ended, now or earlier. It leaves out
	// an ID that the cloud may merely not have heard of yet. The error may be a *ProtectedError.
	Release(ids []string, done func(ended []string, err error))
	// Sign sets the mark that later releases leave on their instances, on a cloud that can keep one. It has the form of a token,
	// and so names the cluster. A controller signs each version, and makes no call before the first.
	// Inherited names the clusters whose instances a restore has made this one's, and which List must therefore show too.
	Sign(mark string, inherited ...string)
	// List returns one page of the cluster's instances. The first page's name is empty.
	List(page string, done func(Page, error))
	// Ping tells whether the cloud works. It has no effect, so a follower may call it. The IDs are of instances that are
	// known to be well, and the provider may ask about just those: a cloud that has lost a zone may fail wider questions.
	Ping(done func(error), ids ...string)
	// Terms returns what every page will say, or nil if only the cloud can tell.
	Terms() *Terms
	// Watch sets the function that gets notices, or with nil stops them. Only the leader watches.
	Watch(notice func(Notice))
}

// Scoped is a Provider whose listings can cover more than its own tag.
type Scoped interface {
	// SetScope is called with Sign.
	SetScope(Scope)
}

// Scope says which instances a listing must show, beside those under the provider's own tag.
type Scope struct {
	// Tags are those under which the cluster may have instances of its own, each as in Terms.Tag.
	Tags []string
	// Where each cluster's tag has its name in it, Predecessors names the clusters whose instances count against this one's budget.
	// Founding says that those aren't all known yet, so that every tag of that pattern counts.
	Predecessors []string
	Founding     bool
	// Restored says that the cluster may have had tags that nothing remembers. Its instances under those are shown as a predecessor's,
	// named CLUSTER@TAG. So they are counted, and never ended: they may belong to a copy that was restored from the same backup.
	Restored bool
}

// DenialTimer is a Provider that takes an instance for ended once its cloud has denied knowing it for long enough.
type DenialTimer interface {
	// Expect says that some instances have only just been launched. Until the cloud has listed one, to deny it is no news.
	Expect([]Instance)
	// Denied says for how long each instance has been denied, by ID. That is negative while a denial doesn't count yet.
	Denied() map[string]time.Duration
	// ResumeDenied replaces those times with another controller's.
	ResumeDenied(map[string]time.Duration)
}

// Request asks for machines of one type. The controllers save it before they send it, and never change it. It holds all
// that decides their bill, as one version of the catalog had it.
type Request struct {
	// Token names the request, and before a colon its cluster. It has at most 64 ASCII characters.
	Token string `json:"token"`
	// Version is the version of the configuration that saved it.
	Version uint64 `json:"version"`
	// First is set only in requests of stored format 5. EC2 filed those under another token, which a repeat must use too.
	First bool `json:"first,omitempty"`
	// Claim is set only in requests of stored format 7. EC2 filed those under a token of the tag's pattern, which a repeat must use too.
	Claim bool   `json:"claim,omitempty"`
	Type  string `json:"type"`
	// InstanceTypes and Zone are the type's, for a cloud that has no catalog of its own. See Terms.ByInstanceType.
	InstanceTypes []string `json:"instance_types,omitempty"`
	Zone          string   `json:"zone,omitempty"`
	// Runs is nil if the machines run the model version that the provider's own catalog describes.
	Runs *Runs `json:"runs,omitempty"`
	// Spot asks for machines that the cloud may reclaim.
	Spot bool `json:"spot,omitempty"`
	// MaxPrice is the cap: no machine of the request is ever billed more for an hour.
	MaxPrice catalog.Money `json:"max_price"`
	Machines []Machine     `json:"machines"`
	// Membership tells the workers where to look for dispatchers once they have booted.
	Membership config.Membership `json:"membership"`
}

// Runs names the model version that a request's machines run. It holds no command: a provider only puts the two names into
// the start command that its own catalog gives the type.
type Runs struct {
	catalog.ModelID
	Features int `json:"features,omitempty"`
	// Profile, if set, has the slots, times, noise and burst that the type has with this version.
	Profile *catalog.Type `json:"profile,omitempty"`
}

// On returns a type as it performs with this version.
func (r *Runs) On(t catalog.Type) catalog.Type {
	if p := r.Profile; p != nil {
		t.TakeProfile(p)
	}
	return t
}

// Machine is the name and the seat that one worker starts with.
type Machine struct {
	Name string `json:"name"`
	Seat int    `json:"seat"`
}

// Outcome is the final answer to a request.
type Outcome struct {
	// Instances[i] runs Request.Machines[i]. There are fewer of them if the request was filled in part.
	Instances []Instance `json:"instances,omitempty"`
	// Refusal says why the remaining machines will never start.
	Refusal Error `json:"refusal,omitempty"`
}

// Instance is a machine as the cloud knows it.
type Instance struct {
	// ID is the cloud's own name for it.
	ID string `json:"id"`
	// Token, Type and MaxPrice are those of the request that launched it.
	Token    string        `json:"token,omitempty"`
	Type     string        `json:"type"`
	MaxPrice catalog.Money `json:"max_price"`
	Zone     string        `json:"zone,omitempty"`
	// Machine and Runs are what its worker starts with, as far as a listing can tell. Runs is as in the Request.
	Machine Machine         `json:"machine,omitzero"`
	Runs    catalog.ModelID `json:"runs,omitzero"`
	// Mark is that of the release that ended it, or else the latest from a Marker, if any.
	Mark string `json:"mark,omitempty"`
	// Age is the time since its bill began. Too low a figure is safe, and too high a one isn't.
	Age time.Duration `json:"age,omitempty"`
	// Pending says that its bill may not have begun yet, and so neither its minimum.
	Pending bool `json:"-"`
	// Ended says that it was released or reclaimed. False proves nothing, because the answer may be stale.
	Ended bool `json:"ended,omitempty"`
}

// Page is part of a listing. A listing shows each launch and each end late, and drops ended instances after a while, so
// an instance's absence proves nothing.
type Page struct {
	Instances []Instance `json:"instances,omitempty"`
	// Next names the next page. It is empty on the last.
	Next string `json:"next,omitempty"`
	// Terms is the same on every page.
	Terms Terms `json:"terms"`
}

// Terms say what a cloud rents, and how it bills.
type Terms struct {
	// Tag says which of the account's instances the provider sees, where an operator chooses that.
	Tag string `json:"-"`
	// Types names the types that a cloud with a catalog of its own can launch.
	Types []string `json:"types"`
	// ByInstanceType says that it has none, and launches any type that has instance types: in one of Zones if the type has
	// a zone, and Zones isn't nil.
	ByInstanceType bool     `json:"-"`
	Zones          []string `json:"-"`
	// Uncapped says that a machine which isn't spot is billed at the cloud's price, even if that is over MaxPrice.
	Uncapped bool `json:"-"`
	// Lag is how long after a call its effect is expected to be listed. The budget rests on it only where an epoch counts the cloud.
	Lag time.Duration `json:"lag,omitempty"`
	// Doubt is how long after a launch was sent it has surely been listed, or can never take effect. 0 means no bound.
	Doubt time.Duration `json:"-"`
	// SoldOut is a hint that saves a refusal. A cloud that only tells by refusing leaves it empty.
	SoldOut []string `json:"sold_out,omitempty"`
	// MinimumBill is how long after its bill began an instance is billed even if it has ended.
	MinimumBill time.Duration `json:"minimum_bill,omitempty"`
	// ListsEnded is how long listings go on showing an instance that has ended.
	ListsEnded time.Duration `json:"lists_ended,omitempty"`
	// Hold is how long after its end an instance still counts. A new leader counts that from when it learns of the end.
	Hold time.Duration `json:"hold,omitempty"`
	// Launches is the account's rate limit, if it is known. It is a hint for choosing types: others may share the account.
	Launches Limit `json:"launches,omitzero"`
}

// Sells reports whether the cloud can launch a type of the cluster's catalog.
func (t *Terms) Sells(machineType *catalog.Type) bool {
	if t.ByInstanceType {
		inZone := machineType.Zone == "" || t.Zones == nil || slices.Contains(t.Zones, machineType.Zone)
		return len(machineType.InstanceTypes) > 0 && inZone
	}
	plain, _ := catalog.Untagged(machineType.Name)
	return slices.Contains(t.Types, plain)
}

// Notice says that the cloud will reclaim an instance after Left. Notices may be lost, late or repeated, and the earliest end counts.
type Notice struct {
	ID   string        `json:"id"`
	Left time.Duration `json:"left,omitempty"`
}

// Error is the kind of a failure or a refusal. A provider may wrap the error of a call, to add the cloud's own words.
type Error string

func (e Error) Error() string { return string(e) }

// The errors of a call. Any other error means that the cloud answered and the call failed.
const (
	ErrNoReply Error = "the cloud did not answer"
	// ErrThrottled asks the caller to wait, and to ask for fewer machines at once. It can also be an Outcome's Refusal.
	ErrThrottled Error = "over the cloud's rate limit"
	// ErrRejected means that this copy of a launch has had no effect, and will have none. It may come with another error.
	ErrRejected Error = "the cloud rejected the call"
	// ErrTokenReused means that another request has this token.
	ErrTokenReused Error = "the token belongs to a different request"
)

// ProtectedError is the error of a release that the cloud has refused for some instances' own sake, as under termination protection.
type ProtectedError struct {
	IDs []string
	Err error
}

func (e *ProtectedError) Error() string { return e.Err.Error() }
func (e *ProtectedError) Unwrap() error { return e.Err }

// The refusals in an Outcome.
const (
	ErrSoldOut     Error = "sold out"
	ErrQuota       Error = "over the quota"
	ErrPrice       Error = "dearer than the saved price"
	ErrUnknownType Error = "unknown type"
	ErrInvalid     Error = "not a valid request"
	ErrWithdrawn   Error = "withdrawn"
	ErrFault       Error = "a fault of the cloud's"
)
