package remote

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/base/stall"
)

// queryTime is how long a database may take over any one row, such as the first.
const queryTime = 30 * time.Minute

// Postgres is one read of a query.
type Postgres struct {
	Address string // a connection string, as libpq takes it
	Query   string
	// Changed names a column whose value rises whenever a row is written. If Since is set too, only rows above that are read.
	Changed, Since string
}

// Extent is what a query with a Changed column had when it was read.
type Extent struct {
	Rows int // all of them, read or not
	// Mark is a Since that leaves out the rows which have been read, but for those that changed only just now.
	Mark string
}

// checkAddress returns an error unless an address is a connection string. The error does not repeat it.
func checkAddress(address string) error {
	if _, err := pgconn.ParseConfig(address); err != nil {
		return errors.New("postgres must be a connection string such as postgresql://USER:PASSWORD@HOST/DATABASE, and any file that it names must be there")
	}
	return nil
}

// Read writes each row as a line of JSON, all from one snapshot. It changes nothing in the database.
func (p Postgres) Read(ctx context.Context, w io.Writer) (extent Extent, _ error) {
	ctx, watch := stall.Watch(ctx, queryTime, 0)
	defer watch.Stop()
	connecting, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	conn, err := pgconn.Connect(connecting, p.Address)
	if err != nil {
		return extent, cmp.Or(checkAddress(p.Address), err)
	}
	defer conn.Close(ctx)
	if err := conn.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL client_encoding = 'UTF8'").Close(); err != nil {
		return extent, err
	}
	from := " FROM (\n" + strings.TrimRight(p.Query, "; \t\r\n") + "\n) q" // it may end in a comment
	columns, err := describe(ctx, conn, from)
	if err != nil {
		return extent, err
	}
	var since [][]byte
	if p.Changed != "" {
		if extent, err = p.measure(ctx, conn, from, columns); err != nil {
			return extent, err
		}
		if p.Since != "" {
			from, since = from+" WHERE "+quoted(p.Changed)+" > $1", [][]byte{[]byte(p.Since)}
		}
	}
	out, rows := bufio.NewWriterSize(w, 1<<16), conn.ExecParams(ctx, selectJSON(columns, from), since, nil, nil, nil)
	for rows.NextRow() {
		if _, err := fmt.Fprintf(io.MultiWriter(out, watch), "%s\n", rows.Values()[0]); err != nil {
			return extent, err
		}
	}
	_, err = rows.Close()
	return extent, cmp.Or(err, out.Flush())
}

type column struct{ name, kind string }

func quoted(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// describe returns the columns of a query, without running it.
func describe(ctx context.Context, conn *pgconn.PgConn, from string) (columns []column, _ error) {
	statement, err := conn.Prepare(ctx, "", "SELECT *"+from, nil)
	if err != nil {
		return nil, err
	}
	var types []string
	for _, field := range statement.Fields {
		if slices.Contains(columns, column{name: field.Name}) {
			return nil, fmt.Errorf("the query has two columns named %q; rename one with AS", field.Name)
		}
		columns, types = append(columns, column{name: field.Name}), append(types, fmt.Sprintf("(SELECT typname FROM pg_catalog.pg_type WHERE oid = %d)", field.DataTypeOID))
	}
	names, err := oneRow(ctx, conn, "SELECT "+strings.Join(types, ", "))
	for i, name := range names {
		columns[i].kind = string(name)
	}
	return columns, err
}

func oneRow(ctx context.Context, conn *pgconn.PgConn, sql string) ([][]byte, error) {
	result := conn.ExecParams(ctx, sql, nil, nil, nil, nil).Read()
	if result.Err != nil {
		return nil, result.Err
	}
	return result.Rows[0], nil
}

// settled gives, for each type of time, the latest mark. It leaves room for a transaction that commits after it has
// stamped its rows, and keeps one row that is dated in the future from hiding all later changes.
var settled = map[string]string{
	"timestamptz": "now() - interval '1 minute'",
	"timestamp":   "localtimestamp - interval '1 minute'",
	"date":        "current_date - 2",
}

func (p Postgres) measure(ctx context.Context, conn *pgconn.PgConn, from string, columns []column) (Extent, error) {
	at := slices.IndexFunc(columns, func(c column) bool { return c.name == p.Changed })
	if at < 0 {
		return Extent{}, fmt.Errorf("changed_column = %q is not among the columns of the query", p.Changed)
	}
	row, err := oneRow(ctx, conn, fmt.Sprintf("SELECT count(*), least(max(%s), %s)%s", quoted(p.Changed), cmp.Or(settled[columns[at].kind], "NULL"), from))
	if err != nil {
		return Extent{}, err
	}
	rows, err := strconv.Atoi(string(row[0]))
	return Extent{rows, string(row[1])}, err
}

// selectJSON returns a query for each row as a Feature, whose footprint is the first column of geometry. Without such a
// column, each row is a plain object.
func selectJSON(columns []column, from string) string {
	var values, properties []string
	footprint := ""
	for _, c := range columns {
		name, isShape := quoted(c.name), c.kind == "geometry" || c.kind == "geography"
		value := name
		switch {
		case isShape: // one that names no system is taken as WGS 84
			value = fmt.Sprintf(`CASE WHEN NOT ST_IsEmpty(%[1]s) THEN ST_AsGeoJSON(ST_ForceSFS(
				CASE ST_SRID(%[1]s) WHEN 0 THEN %[1]s ELSE ST_Transform(%[1]s, 4326) END), 15)::jsonb END`, name+"::geometry")
		case c.kind == "timestamptz": // the session's own zone had offsets with seconds, long ago
			value = fmt.Sprintf(`(to_json(%s AT TIME ZONE 'UTC') #>> '{}') || 'Z'`, name)
		case c.kind == "json": // which may span lines
			value = name + "::jsonb"
		}
		if values = append(values, value+" AS "+name); isShape && footprint == "" {
			footprint = name
		} else {
			properties = append(properties, "r."+name)
		}
	}
	from = " FROM (SELECT " + strings.Join(values, ", ") + from + ") r"
	if footprint == "" {
		return "SELECT row_to_json(r.*)" + from
	}
	return fmt.Sprintf(`SELECT json_build_object('type', 'Feature', 'geometry', r.%s, 'properties', (SELECT row_to_json(p.*) FROM (SELECT %s) p))%s`,
		footprint, strings.Join(properties, ", "), from)
}
