package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// groups is how many parts a query's rows fall into, by their ids. It is a power of two.
const groups = 4096

// ErrMuchChanged says that a query is better read whole.
var ErrMuchChanged = errors.New("the query has other columns, or many other rows")

// Sums stand for the rows that have been read of a query. A later read takes only the groups whose sum differs.
//
// The greatest value of a changed column could not serve so. A transaction may commit a lesser value at any later
// time, a clock may go back, and a row may leave or join the query with no new value.
type Sums struct {
	// Empty names a foreign table that the query has read, and that showed no rows. So does one that is reloaded while the read waits for it.
	Empty string

	columns []column
	groups  [groups]sum
}

type sum struct{ rows, hashes int64 }

// Rows counts all of the query's.
func (s *Sums) Rows() (rows int) {
	for _, g := range s.groups {
		rows += int(g.rows)
	}
	return rows
}

// add takes a group's number, a count of rows and the sum of their hashes, as the database writes them.
func (s *Sums) add(values [][]byte) error {
	group, errGroup := strconv.ParseUint(string(values[0]), 10, 64)
	rows, errRows := strconv.ParseInt(string(values[1]), 10, 64)
	hashes, errHashes := strconv.ParseInt(string(values[2]), 10, 64)
	g := &s.groups[group%groups]
	g.rows, g.hashes = g.rows+rows, g.hashes+hashes
	return cmp.Or(errGroup, errRows, errHashes)
}

// hashing is the SQL for a row's group, and for its hash.
type hashing struct{ group, hash string }

// hashingOf hashes the whole row. The changed column may be the same after a write, as a day is, or the greatest of two tables' times.
func (p Postgres) hashingOf(columns []column) (hashing, error) {
	changed := slices.IndexFunc(columns, func(c column) bool { return c.name == p.Changed })
	id := slices.IndexFunc(columns, func(c column) bool { return c.name == p.ID })
	if id < 0 {
		id = slices.IndexFunc(columns, func(c column) bool { return strings.EqualFold(c.name, p.ID) })
	}
	switch {
	case changed < 0:
		return hashing{}, fmt.Errorf("changed_column = %q is not among the columns of the query", p.Changed)
	case id < 0:
		return hashing{}, fmt.Errorf("changed_column needs ids, and there is no column %q; name one in the setting id", p.ID)
	}
	key := "q." + quoted(columns[id].name)
	return hashing{
		group: fmt.Sprintf(`(hashtextextended(coalesce(%s::text, '') COLLATE "C", 0) & %d)`, key, groups-1),
		hash:  "(hashtextextended(ROW(q.*)::text, 0) >> 16)", // which leaves room for sums
	}, nil
}

// forgetChanged empties the groups that the query now has other rows in, and returns their numbers.
func (s *Sums) forgetChanged(ctx context.Context, conn *pgconn.PgConn, h hashing, from string) (changed []string, err error) {
	var now Sums
	result := conn.ExecParams(ctx, fmt.Sprintf("SELECT %s, count(*), sum(%s)%s GROUP BY 1", h.group, h.hash, from), nil, nil, nil, nil).Read()
	for _, row := range result.Rows {
		err = cmp.Or(err, now.add(row))
	}
	for i := range s.groups {
		if s.groups[i] != now.groups[i] {
			s.groups[i], changed = sum{}, append(changed, strconv.Itoa(i))
		}
	}
	return changed, cmp.Or(result.Err, err)
}
