package remote

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/tidwall/gjson"

	"tidewater/internal/base/stall"
)

// queryTime is how long a database may take over any one row, such as the first.
const queryTime = 30 * time.Minute

// Postgres is one read of a query.
type Postgres struct {
	Address string // a connection string, as libpq takes it
	Query   string
	// Changed, if set, names a column whose value changes whenever a row is written, and ID that of the rows' ids.
	Changed, ID string
	// Since, if set, leaves out rows that are as an earlier read had them. If over MostChanged are not, the error is ErrMuchChanged.
	Since       *Sums
	MostChanged int
}

// rewritten ends a statement with a row of nulls for each table that it has read, and that was truncated, rewritten or
// made after its snapshot. PostgreSQL shows such a table as empty.
const rewritten = `
UNION ALL SELECT NULL, NULL, NULL, NULL FROM pg_catalog.pg_locks l LEFT JOIN pg_catalog.pg_class c ON c.oid = l.relation
WHERE l.pid = pg_backend_pid() AND l.locktype = 'relation' AND (c.oid IS NULL OR c.relfilenode <> 0 AND c.relfilenode <> pg_relation_filenode(c.oid))`

// readForeign lists the foreign tables that the transaction has read, and may read by name.
const readForeign = `SELECT DISTINCT c.oid::regclass::text FROM pg_catalog.pg_locks l JOIN pg_catalog.pg_class c ON c.oid = l.relation
WHERE l.pid = pg_backend_pid() AND c.relkind = 'f' AND has_any_column_privilege(c.oid, 'SELECT')`

// Read writes each row as a line of JSON, all from one snapshot. It changes nothing in the database.
//
// The rows come from one statement under READ COMMITTED, which takes its snapshot once it has its locks. Only a
// table that a function reads is locked later.
func (p Postgres) Read(ctx context.Context, w io.Writer) (*Sums, error) {
	ctx, watch := stall.Watch(ctx, queryTime, 0)
	defer watch.Stop()
	connecting, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	config, err := parseAddress(p.Address)
	if err != nil {
		return nil, err
	}
	conn, err := pgconn.ConnectConfig(connecting, config)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	if err := conn.Exec(ctx, "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY; SET LOCAL client_encoding = 'UTF8'").Close(); err != nil {
		return nil, err
	}
	from := " FROM (\n" + withoutEnding(p.Query) + "\n) q"
	columns, err := describe(ctx, conn, from)
	if err != nil {
		return nil, err
	}
	sums, h := &Sums{columns: columns}, hashing{"0", "0"}
	if p.Changed != "" {
		if h, err = p.hashingOf(columns); err != nil {
			return nil, err
		}
	}
	if p.Since != nil {
		sums.groups = p.Since.groups
		switch changed, err := sums.forgetChanged(ctx, conn, h, from); {
		case err != nil:
			return nil, err
		case len(changed) > min(p.MostChanged, groups/2) || !slices.Equal(columns, p.Since.columns):
			return nil, ErrMuchChanged
		case len(changed) == 0:
			return sums, nil
		default:
			from += fmt.Sprintf(" WHERE %s = ANY ('{%s}'::bigint[])", h.group, strings.Join(changed, ","))
		}
	}
	out, shapes := bufio.NewWriterSize(w, 1<<16), shapePaths(columns)
	rows := conn.ExecParams(ctx, fmt.Sprintf("SELECT (%s)::text, %s, 1, %s%s%s", selectJSON(columns), h.group, h.hash, from, rewritten), nil, nil, nil, nil)
	for rows.NextRow() {
		if rows.Values()[0] == nil {
			return nil, errors.New("a table of the query was reloaded or altered while it was read")
		}
		row, err := withSeams(rows.Values()[0], shapes)
		if err == nil {
			_, err = fmt.Fprintf(io.MultiWriter(out, watch), "%s\n", oneLine.Replace(string(row)))
		}
		if err = cmp.Or(err, sums.add(rows.Values()[1:])); err != nil {
			return nil, err
		}
	}
	if _, err = rows.Close(); err != nil {
		return nil, err
	}
	foreign := conn.ExecParams(ctx, readForeign, nil, nil, nil, nil).Read()
	for _, table := range foreign.Rows { // in the far server's same snapshot. Some wrappers refuse a query with no condition.
		if has, err := oneRow(ctx, conn, fmt.Sprintf("SELECT EXISTS (SELECT FROM %s)", table[0])); err == nil && string(has[0]) == "f" {
			sums.Empty = string(table[0])
		}
	}
	return sums, cmp.Or(foreign.Err, out.Flush())
}

// oneLine is for the white space that json values keep, also within arrays and row types. No string of JSON has a line break.
var oneLine = strings.NewReplacer("\n", " ", "\r", " ")

// orderedJSON puts the keys of a json value in jsonb's order, on which the ids of rows without one depend. It leaves a value
// that jsonb might refuse, and so fail the whole read: for \u0000, half a surrogate pair, a vast number, or an escape that the database's encoding lacks.
const orderedJSON = `CASE WHEN %[1]s::text !~ $$\\u|[eE][-+]?\d{4}$$ THEN %[1]s::jsonb::json
	WHEN getdatabaseencoding() <> 'UTF8' AND %[1]s::text ~ $$\\u(?!00[0-7])$$ THEN %[1]s
	WHEN regexp_replace(%[1]s::text, $$\\\\|\\ud[89ab]..\\ud[c-f]..$$, '_', 'gi') ~* $$\\u(0000|d[89a-f])|(^|[\s:,[])-?[\d.]+e[-+]?\d{5}$$ THEN %[1]s
	ELSE %[1]s::jsonb::json END`

type column struct{ name, kind string }

func (c column) isShape() bool { return c.kind == "geometry" || c.kind == "geography" }

// shapePaths returns where a row's JSON may have shapes.
func shapePaths(columns []column) []string {
	var paths []string
	for _, c := range columns {
		if c.isShape() && paths == nil {
			paths = []string{"geometry"}
		} else if c.isShape() {
			paths = append(paths, "properties."+gjson.Escape(c.name))
		}
	}
	return paths
}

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

// selectJSON returns a subquery for a row as a Feature, whose footprint is the first column of geometry. Without such a
// column, each row is a plain object.
func selectJSON(columns []column) string {
	var values, properties []string
	footprint := ""
	for _, c := range columns {
		name, isShape := quoted(c.name), c.isShape()
		value := name
		switch {
		case isShape:
			value = shapeJSON(name, c.kind == "geography")
		case c.kind == "timestamptz": // the session's own zone had offsets with seconds, long ago
			value = fmt.Sprintf(`(to_json(%s AT TIME ZONE 'UTC') #>> '{}') || CASE WHEN isfinite(%[1]s) THEN 'Z' ELSE '' END`, name)
		case c.kind == "json":
			value = fmt.Sprintf(orderedJSON, name)
		}
		if values = append(values, value+" AS "+name); isShape && footprint == "" {
			footprint = name
		} else {
			properties = append(properties, "r."+name)
		}
	}
	from := " FROM (SELECT " + strings.Join(values, ", ") + ") r"
	if footprint == "" {
		return "SELECT row_to_json(r.*)" + from
	}
	return fmt.Sprintf(`SELECT json_build_object('type', 'Feature', 'geometry', r.%s, 'properties', (SELECT row_to_json(p.*) FROM (SELECT %s) p))%s`,
		footprint, strings.Join(properties, ", "), from)
}

// shapeJSON returns an expression for a shape in WGS 84. One that names no system is taken as that.
//
// An edge that is straight on a globe or a grid is curved in degrees. Pieces of 2 km follow it to about a metre, up to
// 500 km from a pole. A shape of over 10,000 km gets longer ones, so that it still fits in a record.
func shapeJSON(name string, onGlobe bool) string {
	const piece = "greatest(2000, (ST_Length(%[1]s) + ST_Perimeter(%[1]s)) / 5000)"
	isCurved := "ST_SRID(s.g) NOT IN (0, 4326) AND NOT EXISTS (SELECT FROM spatial_ref_sys WHERE srid = ST_SRID(s.g) AND proj4text LIKE '%=longlat%')"
	pieces := fmt.Sprintf("ST_Segmentize(%s, "+piece+")", "s.g")
	if onGlobe {
		// A box from -180° to 180° means a band or a cap, though on a globe its corners meet.
		isCurved = "NOT (ST_XMax(s.g) - ST_XMin(s.g) = 360 AND ST_Area(s.g) > 0.999999999 * ST_Area(ST_Envelope(s.g)))"
		pieces = fmt.Sprintf("ST_Segmentize(%s, "+piece+")::geometry", "s.g::geography")
	}
	return fmt.Sprintf(`(SELECT CASE WHEN ST_IsEmpty(s.g) THEN NULL
		WHEN ST_Dimension(s.g) > 0 AND %s THEN ST_AsGeoJSON(ST_Transform(%s, 4326), 11)::jsonb || '{"%s": true}'
		ELSE ST_AsGeoJSON(CASE ST_SRID(s.g) WHEN 0 THEN s.g ELSE ST_Transform(s.g, 4326) END, 15)::jsonb END
		FROM (SELECT ST_ForceSFS(q.%s::geometry) AS g OFFSET 0) s)`, isCurved, pieces, seamless, name)
}
