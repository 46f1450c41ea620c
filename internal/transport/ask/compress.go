package ask

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/base/wire"
)

// A reply's payload may be a Zstandard frame, if its request allows that.

// leastCompressed is the shortest payload that is worth compressing: about one small record.
const leastCompressed = 256

// dictionary has what most records have, so that a reply with only one shrinks too. It is part of the format, and never changes.
const dictionary = `"stac_extensions":["https://stac-extensions.github.io/"assets":{"href":"https://","roles":["data"],"links":[{"rel":"` +
	`"bbox":[{"type":"MultiPolygon","coordinates":[[[[{"type":"LineString","coordinates":[[{"type":"Polygon","coordinates":[[[` +
	`]]]},"properties":{"datetime":null,"start_datetime":"20T00:00:00Z","end_datetime":"20","tidewater:source":"` +
	`{"type":"Feature","id":"","geometry":{"type":"Point","coordinates":[]},"properties":{"datetime":"202Z","title":"","description":"` +
	`","instruments":[""],"keywords":[""]}}`

// The options of these are constant and valid, so neither can fail.
var (
	encoders = sync.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(32<<10),
			zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false), zstd.WithEncoderDictRaw(1, []byte(dictionary)))
		return e
	}}
	decoders = sync.Pool{New: func() any {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(MaxHits),
			zstd.WithDecoderDictRaw(1, []byte(dictionary)))
		return d
	}}
)

// AppendFor encodes r as the reply to a request. It compresses the payload if the request allows that, and it pays.
func (r *Reply) AppendFor(dst []byte, req *Request) []byte {
	if !req.Compress || len(r.Payload) < leastCompressed {
		return r.Append(dst)
	}
	head, e := *r, encoders.Get().(*zstd.Encoder)
	defer encoders.Put(e)
	head.Payload, head.Plain = nil, len(r.Payload)
	whole := wire.AppendNested(head.Append(dst), tagPayload, func(b []byte) []byte { return e.EncodeAll(r.Payload, b) })
	if len(whole)-len(dst) >= len(r.Payload) {
		return r.Append(dst)
	}
	return whole
}

// Size returns the length of the payload once it is expanded.
func (r *Reply) Size() int { return max(r.Plain, len(r.Payload)) }

// Expand replaces a compressed payload with the plain one. It takes no more memory than Size says.
func (r *Reply) Expand() error {
	if r.Plain == 0 {
		return nil
	}
	d := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(d)
	plain, err := d.DecodeAll(r.Payload, make([]byte, 0, min(r.Plain, MaxHits)))
	if err == nil && len(plain) != r.Size() {
		err = wire.ErrMalformed
	}
	if err != nil {
		return fmt.Errorf("compressed reply: %w", err)
	}
	r.Payload, r.Plain = plain, 0
	return nil
}
