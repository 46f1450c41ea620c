package api

import (
	"crypto/rand"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"sync"
	"time"
)

// mostImportTimes is how many sources' times are kept. Beyond that the older ones are forgotten.
const mostImportTimes = 1 << 14

// importTimes has when this process last took an import of each source. By that a sync learns of one from another machine.
type importTimes struct {
	mu   sync.Mutex
	last map[string]lastImport
	// asked has the sources of noteAsked.
	asked map[string]bool
	// process is a random name, and count that of the latest moment.
	process string
	count   uint64
}

type lastImport struct {
	at time.Time
	// begun is the count of the latest moment at which an import of the source began. One that names none begins with each request.
	begun uint64
	// synced is the latest moment that one of them has named.
	synced moment
}

// sinceParam gives the moment at which a sync began.
const sinceParam = "since"

// moment orders the beginnings of imports. The zero value stands for none.
type moment struct {
	// reign names the unbroken time in which a process has taken all of the archive's imports.
	reign string
	count uint64
}

func (m moment) String() string { return fmt.Sprint(m.reign, "-", m.count) }

func parseMoment(text string) (moment, error) {
	reign, digits, _ := strings.Cut(text, "-")
	count, err := strconv.ParseUint(digits, 10, 64)
	if text != "" && (err != nil || reign == "") {
		return moment{}, badRequest("since: %.80q is not the moment of a dry run; nothing was written", text)
	}
	return moment{reign, count}, nil
}

func (t *importTimes) reignLocked(epoch uint64) string {
	if t.process == "" {
		t.process = rand.Text()
	}
	return fmt.Sprint(t.process, ".", epoch)
}

// now returns a moment that follows all others.
func (t *importTimes) now(epoch uint64) moment {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.count++
	return moment{t.reignLocked(epoch), t.count}
}

// overtook reports whether an import of a source that began after a moment may have been taken.
func (t *importTimes) overtook(source string, since moment, epoch uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return since != moment{} && (since.reign != t.reignLocked(epoch) || t.last[source].begun > since.count)
}

// resynced reports whether a later sync of a source has begun to write. One that began in this reign is later than those of all others.
func (t *importTimes) resynced(source string, since moment, epoch uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	synced := t.last[source].synced
	if synced.reign == since.reign {
		return synced.count > since.count
	}
	return synced.reign == t.reignLocked(epoch)
}

// idle returns the milliseconds since a source's last import, or nil.
func (t *importTimes) idle(source string) *int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if last, known := t.last[source]; known {
		return new(time.Since(last.at).Milliseconds())
	}
	return nil
}

// noteAsked takes a question whether a source holds back new rows.
func (t *importTimes) noteAsked(source string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.asked == nil || len(t.asked) >= mostImportTimes {
		t.asked = map[string]bool{}
	}
	t.asked[source] = true
}

func (t *importTimes) wasAsked(source string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.asked[source]
}

// note takes a request of an import that began at a moment, or at none.
func (t *importTimes) note(source string, since moment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last == nil {
		t.last = map[string]lastImport{}
	}
	if len(t.last) >= mostImportTimes {
		for age := 24 * time.Hour; len(t.last) > mostImportTimes/2; age /= 2 {
			maps.DeleteFunc(t.last, func(_ string, last lastImport) bool { return time.Since(last.at) >= age })
		}
	}
	last := t.last[source]
	if since == (moment{}) {
		t.count++
		last.begun = t.count
	} else if strings.HasPrefix(since.reign, t.process+".") && since.count <= t.count {
		if last.begun = max(last.begun, since.count); since.count > last.synced.count {
			last.synced = since
		}
	}
	last.at = time.Now()
	t.last[source] = last
}
