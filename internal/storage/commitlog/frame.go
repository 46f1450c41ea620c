// Package commitlog appends frames to a file durably, and on reading tells a
// write torn by a crash from damage to what was saved.
//
// It rests on one property of disks: a sector is written wholly or not at all.
// Frames go into zeroed space, so every sector of a torn frame is either intact
// or still zero. Anything else is damage, even in the last frame.
package commitlog

import (
	"encoding/binary"
	"hash/crc32"

	"tidewater/internal/base/vfs"
)

// Format is the version of the log's layout.
const Format = 1

const (
	sectorSize    = vfs.SectorSize
	sectorHead    = 12
	sectorPayload = sectorSize - sectorHead
	magic         = "TWLG"
)

// appendFrame encodes a non-empty payload as whole sectors, the first of them at
// sector number start. Frames never share a sector. The first frame of a file is
// its header, with the payload "TWLG" and Format as a u16.
//
//	sector: | CRC-32C of the rest u32 | start u32 | payload length u32 | 500 bytes of payload, zero-padded |
func appendFrame(dst []byte, start uint32, payload []byte) []byte {
	for rest := payload; len(rest) > 0; {
		dst = append(dst, make([]byte, sectorSize)...)
		s := dst[len(dst)-sectorSize:]
		binary.LittleEndian.PutUint32(s[4:], start)
		binary.LittleEndian.PutUint32(s[8:], uint32(len(payload)))
		rest = rest[copy(s[sectorHead:], rest):]
		binary.LittleEndian.PutUint32(s, checksum(s[4:]))
	}
	return dst
}

func header() []byte { return binary.LittleEndian.AppendUint16([]byte(magic), Format) }

func checksum(b []byte) uint32 { return crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)) }

// sector is the decoded form of one sector.
type sector struct {
	intact        bool
	blank         bool // all zero, or past the end of the file
	start, length int
	payload       []byte
}

func sectorAt(data []byte, n int) sector {
	if (n+1)*sectorSize > len(data) {
		return sector{blank: true}
	}
	s := (*[sectorSize]byte)(data[n*sectorSize:])
	if *s == [sectorSize]byte{} {
		return sector{blank: true}
	}
	return sector{
		intact:  binary.LittleEndian.Uint32(s[:]) == checksum(s[4:]),
		start:   int(binary.LittleEndian.Uint32(s[4:])),
		length:  int(binary.LittleEndian.Uint32(s[8:])),
		payload: s[sectorHead:],
	}
}
