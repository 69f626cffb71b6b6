package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"larkspur/internal/control/edits"
	"larkspur/internal/control/members"
)

// A word may cross a registrar's report on its way. So it is given up to wordTries times, while each is refused within crossedWithin.
const wordTries, crossedWithin = 4, 3 * time.Second

var errWordUnordered = fmt.Errorf(`%w: if forget or release_ids were held up, it could end a later wait. So it needs "about", which is `+
	`"word_about" from GET /v1/members, and "base_version" or a ticket`, edits.ErrInvalid)

// checkWord refuses an operator's word that doesn't say when it was given, and of whom.
func checkWord(e *edits.Edit, dryRun bool) error {
	if e.Members.IsWord() && !dryRun && (e.Members.About == nil || e.Unordered) {
		return errWordUnordered
	}
	return nil
}

// giveWord saves a word about the processes that had stopped when the caller began.
func (c *Client) giveWord(ctx context.Context, change Change) (r Result, err error) {
	word, began := *change.Members, time.Now()
	for range wordTries {
		var m Members
		m, err = c.Members(ctx)
		if err == nil && m.WordAbout == nil {
			err = errors.New("the leader doesn't say what the word would be about: use the command of the controllers' release")
		}
		if err != nil {
			return r, fmt.Errorf("nothing was saved: %w", err)
		}
		shown := time.Now()
		change.Members, err = word.GivenAgo(*m.WordAbout, shown.Sub(began))
		if err != nil {
			return r, err
		}
		r, err = c.Change(ctx, change)
		if err == nil || !strings.Contains(err.Error(), members.ErrOutdated.Error()) || time.Since(shown) > crossedWithin {
			break
		}
	}
	return r, err
}
