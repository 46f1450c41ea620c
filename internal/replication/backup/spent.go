package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"path"
	"regexp"
	"strings"
)

// A bucket may carry out a delete long after its request has failed. So a name in the pool is spent once its delete has had no clear
// reply, and that content is stored under a spare name from then on: the same with .1, .2 and so on at its end.

// spentDir holds lists of spent names, one a line. Each is stored before its deletes are sent, since the command may die among them.
const spentDir = "spent"

// Remote is a Place whose deletes can take effect after they have failed.
type Remote interface {
	Place
	// RemoveOnce is Remove by a single request. So after a nil, no delete is still on its way.
	RemoveOnce(ctx context.Context, name string) error
}

var spareSuffix = regexp.MustCompile(`\.\d+$`)

// contentName returns the name in a pool for which one may be a spare.
func contentName(stored string) string { return spareSuffix.ReplaceAllString(stored, "") }

// spentNames has those that no backup may use.
type spentNames map[string]bool

func readSpent(ctx context.Context, place Place) (spentNames, error) {
	lists, err := place.List(ctx, spentDir)
	spent := spentNames{}
	for list := range lists {
		var text bytes.Buffer
		err = cmp.Or(err, place.Get(ctx, path.Join(spentDir, list), &text))
		for name := range strings.FieldsSeq(text.String()) {
			spent[name] = true
		}
	}
	return spent, err
}

// storedAs returns the name under which some content is stored.
func (spent spentNames) storedAs(content string) string {
	name := content
	for n := 1; spent[name]; n++ {
		name = fmt.Sprint(content, ".", n)
	}
	return name
}

// removePooled removes files of the pool that no backup has.
func (l locked) removePooled(ctx context.Context, names []string) error {
	remote, isRemote := l.Place.(Remote)
	list := path.Join(spentDir, rand.Text())
	note := func(names []string) error {
		text := []byte(strings.Join(names, "\n"))
		return l.Put(ctx, list, int64(len(text)), writing(text))
	}
	if isRemote = isRemote && len(names) > 0; isRemote {
		if err := note(names); err != nil {
			return err
		}
	}
	var spent []string
	for _, name := range names {
		err := l.check(ctx)
		if file := path.Join(poolDir, name); err == nil && !isRemote {
			err = l.Place.Remove(ctx, file)
		} else if err == nil && remote.RemoveOnce(ctx, file) != nil {
			spent, err = append(spent, name), remote.Remove(ctx, file)
		}
		if err != nil {
			return err
		}
	}
	switch {
	case !isRemote:
		return nil
	case len(spent) > 0:
		return note(spent)
	}
	return l.Remove(ctx, list)
}

// bySpares is a place in which some names of the pool stand for the spares that a backup has.
type bySpares struct {
	Place
	stored []string
}

func (p bySpares) Get(ctx context.Context, name string, w io.Writer) error {
	for _, stored := range p.stored {
		if strings.HasPrefix(stored, path.Base(name)) {
			name = path.Join(poolDir, stored)
		}
	}
	return p.Place.Get(ctx, name, w)
}
