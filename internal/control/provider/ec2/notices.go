package ec2

import (
	"context"
	"encoding/json"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/sqs"
	"github.com/aws/aws-sdk-go-v2/service/sqs/types"

	"larkspur/internal/control/provider"
)

const (
	// spotNotice is how long before a reclaim EC2 sends its warning.
	spotNotice = 2 * time.Minute
	// pollSeconds and pollMessages are the longest wait and the most messages that SQS allows in one poll.
	pollSeconds, pollMessages = 20, 10
	// hideSeconds is how long a message that one leader took, and didn't delete, stays hidden from the next.
	hideSeconds = 5
	// pollRetry is the wait after a failed poll. It is small beside spotNotice.
	pollRetry = 2 * time.Second
)

// Watch implements provider.Provider. The queue has the notices of the whole account, and the controller ignores those
// for instances that it doesn't hold.
func (p *Provider) Watch(notice func(provider.Notice)) {
	p.stopWatching()
	if notice == nil || p.opts.Queue == "" {
		return
	}
	ctx, cancel := context.WithCancel(p.ctx)
	p.stopWatching = cancel
	deliver := func(n provider.Notice) {
		p.env.Post(func() {
			if ctx.Err() == nil {
				notice(n)
			}
		})
	}
	go func() {
		for failing := false; ctx.Err() == nil; {
			err := p.poll(ctx, deliver)
			if err != nil && !failing && ctx.Err() == nil {
				p.env.Log().Warn("cannot read interruption notices", "queue", p.opts.Queue, "err", err)
			}
			failing = err != nil
			if failing {
				pause(ctx, pollRetry)
			}
		}
	}()
}

func (p *Provider) poll(ctx context.Context, deliver func(provider.Notice)) error {
	ctx, cancel := context.WithTimeout(ctx, pollSeconds*time.Second+callTimeout)
	defer cancel()
	reply, err := p.api.ReceiveMessage(ctx, &sqs.ReceiveMessageInput{
		QueueUrl: &p.opts.Queue, WaitTimeSeconds: pollSeconds, MaxNumberOfMessages: pollMessages, VisibilityTimeout: hideSeconds,
	})
	if err != nil || len(reply.Messages) == 0 {
		return err
	}
	taken := &sqs.DeleteMessageBatchInput{QueueUrl: &p.opts.Queue}
	for i, m := range reply.Messages {
		if n, ok := readNotice(aws.ToString(m.Body), time.Now()); ok {
			deliver(n)
		}
		taken.Entries = append(taken.Entries, types.DeleteMessageBatchRequestEntry{Id: new(strconv.Itoa(i)), ReceiptHandle: m.ReceiptHandle})
	}
	_, err = p.api.DeleteMessageBatch(ctx, taken) // a message that stays is delivered again, which does no harm
	return err
}

// readNotice reads an EventBridge event, and reports whether it is an interruption warning.
func readNotice(body string, now time.Time) (provider.Notice, bool) {
	var event struct {
		Kind   string    `json:"detail-type"`
		Time   time.Time `json:"time"`
		Detail struct {
			ID string `json:"instance-id"`
		} `json:"detail"`
	}
	if json.Unmarshal([]byte(body), &event) != nil || event.Kind != "EC2 Spot Instance Interruption Warning" || event.Detail.ID == "" {
		return provider.Notice{}, false
	}
	return provider.Notice{ID: event.Detail.ID, Left: spotNotice - min(max(now.Sub(event.Time), 0), spotNotice)}, true
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
