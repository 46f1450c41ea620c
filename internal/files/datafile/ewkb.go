package datafile

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/peterstace/simplefeatures/geom"
)

// The flags that PostGIS's extended WKB adds to a geometry's type.
const hasZ, hasM, hasSRID = 1 << 31, 1 << 30, 1 << 29

var errNoWKB = errors.New("it is cut short, or has a type that GeoJSON lacks")

// readHexWKB reads a geometry as PostGIS prints it.
func readHexWKB(text string) (geom.Geometry, error) {
	in, err := hex.DecodeString(text)
	if err != nil {
		return geom.Geometry{}, err
	}
	w := wkbRewriter{in: in}
	if err := w.geometry(0); err != nil {
		return geom.Geometry{}, err
	}
	return geom.UnmarshalWKB(w.out, geom.NoValidate{})
}

// wkbRewriter turns extended WKB into the standard's. That also checks every count and the depth, which the library trusts.
type wkbRewriter struct {
	in, out []byte
	order   interface {
		binary.ByteOrder
		binary.AppendByteOrder
	}
	short bool // the input has ended too soon
}

func (w *wkbRewriter) take(n int) []byte {
	if w.short = w.short || n > len(w.in); w.short {
		return make([]byte, 4)
	}
	taken := w.in[:n]
	w.in = w.in[n:]
	return taken
}

func (w *wkbRewriter) pass(n int) []byte {
	taken := w.take(n)
	w.out = append(w.out, taken...)
	return taken
}

func (w *wkbRewriter) count() int { return int(w.order.Uint32(w.pass(4))) }

func (w *wkbRewriter) geometry(depth int) (err error) {
	const point, line, polygon, collection, deepest = 1, 2, 3, 7, 16
	if w.order = binary.BigEndian; w.pass(1)[0] == 1 {
		w.order = binary.LittleEndian
	}
	code := w.order.Uint32(w.take(4))
	if code&hasSRID != 0 {
		if srid := w.order.Uint32(w.take(4)); srid != 4326 && srid != 0 {
			return fmt.Errorf("it is in the system %d; select ST_Transform of it to 4326", srid)
		}
	}
	// The standard adds 1,000 to the type for Z, and 2,000 for M.
	kind, extra := code%hasSRID%1000, code%hasSRID/1000|code/hasZ|code/hasM&1<<1
	w.out = w.order.AppendUint32(w.out, kind+1000*extra)
	switch position := 8 * int(2+extra&1+extra>>1); {
	case kind < point || kind > collection || extra > 3 || depth > deepest:
		return errNoWKB
	case kind == point:
		w.pass(position)
	case kind == line:
		w.pass(w.count() * position)
	default:
		for n := w.count(); n > 0 && !w.short && err == nil; n-- {
			if kind == polygon {
				w.pass(w.count() * position)
			} else {
				err = w.geometry(depth + 1)
			}
		}
	}
	if w.short {
		return errNoWKB
	}
	return err
}
