package config

import (
	"errors"
	"fmt"

	"tidewater/internal/transport/link"
)

// Line is the settings that limit what a machine sends to other members.
type Line struct {
	UplinkMbit float64 `toml:"uplink_mbit"`
	RelayMbit  float64 `toml:"relay_mbit"`
}

// Mbit is 1 Mbit/s in bytes a second.
const Mbit = 1e6 / 8

// Limits returns the settings as the links take them.
func (l Line) Limits() link.Limits {
	limits := link.Limits{Uplink: int64(l.UplinkMbit * Mbit), RelayLimit: int64(l.RelayMbit * Mbit)}
	if l.RelayMbit == 0 {
		limits.RelayLimit = link.NoRelay
	}
	return limits
}

func (l Line) checkLine() error {
	return errors.Join(checkMbit("uplink_mbit", l.UplinkMbit), checkMbit("relay_mbit", l.RelayMbit))
}

func checkMbit(setting string, mbit float64) error {
	if mbit == 0 || mbit >= 0.1 && mbit <= 30_000 {
		return nil
	}
	return fmt.Errorf("%s = %v must be 0, or from 0.1 to 30000", setting, mbit)
}

// optional returns a setting's line, as a comment if it has its default. So an earlier release can still read the file.
func optional[T comparable](setting string, value, usual T) string {
	line := fmt.Sprintf("%s = %#v", setting, value)
	if value == usual {
		return "# " + line
	}
	return line
}
