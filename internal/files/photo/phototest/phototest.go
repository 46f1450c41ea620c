// Package phototest makes photographs for tests.
package phototest

import (
	"bytes"
	"encoding/binary"
	"image"
	"image/color"
	"image/jpeg"
	"math"
	"math/rand/v2"
	"slices"
)

// Picture returns a JPEG of seeded noise, whose top left quarter is red.
func Picture(width, height int, seed uint64) []byte {
	picture, random := image.NewRGBA(image.Rect(0, 0, width, height)), rand.New(rand.NewPCG(seed, 1))
	for y := range height {
		for x := range width {
			c := color.RGBA{uint8(random.IntN(60)), uint8(random.IntN(256)), uint8(255 * x / width), 255}
			if x < width/2 && y < height/2 {
				c = color.RGBA{255, 0, 0, 255}
			}
			picture.SetRGBA(x, y, c)
		}
	}
	var file bytes.Buffer
	_ = jpeg.Encode(&file, picture, nil) // a buffer takes anything
	return file.Bytes()
}

// EXIF is what a camera notes. Zero values are left out.
type EXIF struct {
	Caption, Artist  string
	Taken, Offset    string // as 2024:05:06 07:08:09 and +02:00
	Orientation      uint16
	Lon, Lat         float64
	FixDay           string // as 2024:05:06
	FixHourAndMinute [2]uint32
}

type tag struct {
	number, kind uint16
	count        int
	value        []byte
}

var order = binary.BigEndian

func text(number uint16, s string) tag { return tag{number, 2, len(s) + 1, []byte(s + "\x00")} }

func fractions(number uint16, parts ...uint32) tag {
	value, _ := binary.Append(nil, order, parts) // numbers always encode
	return tag{number, 5, len(parts) / 2, value}
}

func degrees(number uint16, d float64, hemispheres string) []tag {
	if d < 0 {
		hemispheres = hemispheres[1:]
	}
	return []tag{text(number, hemispheres[:1]), fractions(number+1, uint32(math.Round(math.Abs(d)*1e6)), 1e6, 0, 1, 0, 1)}
}

// appendDirectory also returns where the directory begins.
func appendDirectory(tiff []byte, tags []tag) (_, offset []byte) {
	tags = slices.DeleteFunc(tags, func(t tag) bool { return t.kind == 2 && t.count == 1 })
	var entries []byte
	for _, t := range tags {
		entries = order.AppendUint32(order.AppendUint16(order.AppendUint16(entries, t.number), t.kind), uint32(t.count))
		if len(t.value) <= 4 {
			entries = append(append(entries, t.value...), make([]byte, 4-len(t.value))...)
		} else {
			entries, tiff = order.AppendUint32(entries, uint32(len(tiff))), append(tiff, t.value...)
		}
	}
	return slices.Concat(tiff, order.AppendUint16(nil, uint16(len(tags))), entries, make([]byte, 4)), order.AppendUint32(nil, uint32(len(tiff)))
}

// In returns a JPEG with e in it.
func (e EXIF) In(file []byte) []byte {
	tiff, times := appendDirectory([]byte("MM\x00\x2a...."), []tag{text(0x9003, e.Taken), text(0x9011, e.Offset)})
	tiff, place := appendDirectory(tiff, slices.Concat(degrees(1, e.Lat, "NS"), degrees(3, e.Lon, "EW"),
		[]tag{fractions(7, e.FixHourAndMinute[0], 1, e.FixHourAndMinute[1], 1, 0, 1), text(29, e.FixDay)}))
	tiff, first := appendDirectory(tiff, []tag{
		text(0x10e, e.Caption), {0x112, 3, 1, order.AppendUint16(nil, e.Orientation)}, text(0x13b, e.Artist), {0x8769, 4, 1, times}, {0x8825, 4, 1, place},
	})
	copy(tiff[4:], first)
	return slices.Concat(file[:2], order.AppendUint16([]byte{0xff, 0xe1}, uint16(len(tiff)+8)), []byte("Exif\x00\x00"), tiff, file[2:])
}
