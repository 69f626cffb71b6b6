package ec2proxy

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// maxTags is EC2's limit for one instance.
const maxTags = 50

// fleet is the call that first used a client token, and its reply.
type fleet struct {
	call  string
	reply reply
}

type instance struct {
	launched, ended time.Time
	reclaimAt       time.Time // if it has been warned
	protected       bool      // from termination
	tags            map[string]string
	kill            func()
}

func (i *instance) addTags(call url.Values, list string) {
	values := members(call, list+".%d.Value")
	for n, key := range members(call, list+".%d.Key") {
		i.tags[key] = values[n]
	}
	if len(i.tags) > maxTags {
		panic("an instance has too many tags")
	}
}

func (i *instance) end() {
	if i.ended.IsZero() {
		i.ended = time.Now()
		i.kill()
	}
}

// SetCapacity sets how many instances can run at once.
func (p *Proxy) SetCapacity(instances int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.capacity = instances
}

// Running returns the URL of each running instance's metadata service, by ID.
func (p *Proxy) Running() map[string]string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.running()
}

func (p *Proxy) running() map[string]string {
	urls := map[string]string{}
	for id, i := range p.instances {
		if i.ended.IsZero() {
			urls[id] = p.metadataURL(id)
		}
	}
	return urls
}

func (p *Proxy) metadataURL(id string) string { return p.URL + "/metadata/" + id }

// Protect turns an instance's termination protection on.
func (p *Proxy) Protect(id string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.instances[id].protected = true
}

// Warn puts an instance's interruption warning in its metadata, and in the queue.
func (p *Proxy) Warn(id string) {
	p.mu.Lock()
	if i := p.instances[id]; i != nil {
		i.reclaimAt = time.Now().Add(2 * time.Minute)
	}
	p.mu.Unlock()
	p.announce(fmt.Sprintf(`{"version": "0", "detail-type": "EC2 Spot Instance Interruption Warning", "source": "aws.ec2", "time": %q,
		"detail": {"instance-id": %q, "instance-action": "terminate"}}`, time.Now().UTC().Format(time.RFC3339), id))
}

func (p *Proxy) createFleet(call url.Values) reply {
	token := call.Get("ClientToken")
	f, repeated := p.fleets[token]
	switch {
	case token == "" || len(token) > 64 || call.Get("Type") != "instant":
		return failure(http.StatusBadRequest, "InvalidParameterValue", "Only an instant fleet with a valid client token is emulated.")
	case repeated && f.call != call.Encode():
		return failure(http.StatusBadRequest, "IdempotentParameterMismatch", "The client token was used with other parameters.")
	case repeated && p.opts.BareRepeats:
		bare := newBody("CreateFleetResponse")
		bare.child("fleetId").Text = f.reply.body.child("fleetId").Text
		return reply{http.StatusOK, bare}
	case !repeated:
		f.call = call.Encode()
		f.reply = p.fill(call)
		if f.reply.status == http.StatusOK {
			f.reply.body.child("fleetId").Text = "fleet-" + token
			p.fleets[token] = f
		}
	}
	return f.reply
}

func (p *Proxy) describeFleet(id string) reply {
	f, known := p.fleets[strings.TrimPrefix(id, "fleet-")]
	if !known {
		return failure(http.StatusBadRequest, "InvalidFleetId.NotFound", "The fleet does not exist.")
	}
	body := newBody("DescribeFleetsResponse")
	body.child("fleetSet").child("item").Children = f.reply.body.Children
	return reply{http.StatusOK, body}
}

func (p *Proxy) terminate(call url.Values) reply {
	for _, id := range members(call, "InstanceId.%d") {
		if i := p.instances[id]; i != nil && i.protected {
			return failure(http.StatusBadRequest, "OperationNotPermitted", fmt.Sprintf("The instance '%s' may not be terminated.", id))
		}
	}
	return p.change(call, "InstanceId", (*instance).end)
}

// fill launches as much of a new fleet as the capacity and the spot price allow.
func (p *Proxy) fill(call url.Values) reply {
	const size = "TargetCapacitySpecification.TotalTargetCapacity"
	wanted, _ := strconv.Atoi(call.Get(size))
	granted, shortfall := min(wanted, p.capacity-len(p.running())), "InsufficientInstanceCapacity"
	if limit, err := strconv.ParseFloat(call.Get("LaunchTemplateConfigs.1.Overrides.1.MaxPrice"), 64); err == nil && limit < p.opts.SpotPrice {
		granted, shortfall = 0, "SpotMaxPriceTooLow"
	}
	r := reply{http.StatusOK, newBody("CreateFleetResponse")}
	if granted > 0 {
		call.Set(size, strconv.Itoa(granted))
		r = p.forward(call)
		if r.status != http.StatusOK {
			return r
		}
	}
	if granted < wanted {
		r.body.child("errorSet").child("item").child("errorCode").Text = shortfall
	}
	for _, group := range r.body.child("fleetInstanceSet").Children {
		for _, id := range group.child("instanceIds").Children {
			i := &instance{launched: time.Now(), tags: map[string]string{}, kill: func() {}}
			i.addTags(call, "TagSpecification.1.Tag")
			p.instances[id.Text] = i
			if p.opts.Boot != nil {
				i.kill = p.opts.Boot(p.metadataURL(id.Text))
			}
		}
	}
	return r
}

func (p *Proxy) visible(id string) bool {
	i := p.instances[id]
	return i != nil && time.Since(i.launched) >= p.opts.Lag
}

// deny returns the reply to a call that names instances which are unknown or too new, if it does.
func (p *Proxy) deny(ids []string) (reply, bool) {
	unknown := slices.DeleteFunc(slices.Clone(ids), p.visible)
	return failure(http.StatusBadRequest, "InvalidInstanceID.NotFound", fmt.Sprintf("The instance IDs '%s' do not exist", strings.Join(unknown, ", "))), len(unknown) > 0
}

// change applies a call to all the instances in one of its lists, or to none if any is unknown or too new.
func (p *Proxy) change(call url.Values, list string, apply func(*instance)) reply {
	ids := members(call, list+".%d")
	if denial, denied := p.deny(ids); denied {
		return denial
	}
	r := p.forward(call)
	if r.status == http.StatusOK {
		for _, id := range ids {
			apply(p.instances[id])
		}
	}
	return r
}

// describe lists the instances as they were Lag ago.
func (p *Proxy) describe(call url.Values) reply {
	ids := members(call, "InstanceId.%d")
	if denial, denied := p.deny(ids); denied {
		return denial
	}
	if p.opts.PageSize > 0 && len(ids) == 0 {
		call.Set("MaxResults", strconv.Itoa(p.opts.PageSize))
	}
	r := p.forward(call)
	for _, reservation := range r.body.child("reservationSet").Children {
		set := reservation.child("instancesSet")
		set.Children = slices.DeleteFunc(set.Children, func(e *element) bool { return !p.visible(e.child("instanceId").Text) })
		for _, e := range set.Children {
			if state := e.child("instanceState"); time.Since(p.instances[e.child("instanceId").Text].ended) < p.opts.Lag {
				state.child("code").Text, state.child("name").Text = "16", "running"
			}
		}
	}
	return r
}

// serveMetadata is version 2 of the instance metadata service. The path starts with the instance's ID.
func (p *Proxy) serveMetadata(w http.ResponseWriter, r *http.Request, path string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	id, path, _ := strings.Cut(path, "/latest/")
	i, token, text, found := p.instances[id], "token-"+id, "", true
	key, isTag := strings.CutPrefix(path, "meta-data/tags/instance/")
	switch {
	case r.Method == http.MethodPut && path == "api/token" && r.Header.Get("X-aws-ec2-metadata-token-ttl-seconds") != "":
		text = token
	case r.Header.Get("X-aws-ec2-metadata-token") != token:
		w.WriteHeader(http.StatusUnauthorized)
	case path == "meta-data/instance-id":
		text = id
	case path == "meta-data/spot/instance-action" && i != nil && !i.reclaimAt.IsZero():
		text = fmt.Sprintf(`{"action": "terminate", "time": %q}`, i.reclaimAt.UTC().Format(time.RFC3339))
	case isTag && i != nil:
		text, found = i.tags[key]
	default:
		found = false
	}
	if !found {
		w.WriteHeader(http.StatusNotFound)
	}
	_, _ = io.WriteString(w, text)
}
