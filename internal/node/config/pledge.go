package config

import (
	"fmt"

	"tidewater/internal/membership/pledge"
)

const (
	sealed = "sealed"
	// area is a setting of release 0.3.0, which now means manifest.
	area = "area"
)

// PledgeKind is the pledge that the settings ask for.
func (s *Settings) PledgeKind() pledge.Kind {
	if s.Pledge == pledge.Anything.String() {
		return pledge.Anything
	}
	return pledge.Manifest
}

// Sealed reports whether the archive takes only deletes.
func (s *Settings) Sealed() bool { return s.Pledge == sealed }

// PledgeNotice returns what to tell an operator whose setting has changed its meaning, or "".
func (s *Settings) PledgeNotice() string {
	if s.Pledge != area {
		return ""
	}
	return `pledge = "area" now means "manifest": this node takes no writes while it is cut off from its witnesses. ` +
		`Set "manifest" in ` + SettingsFile + `, or see docs/pledges.md for "anything"`
}

func (s *Settings) checkPledge() error {
	switch s.Pledge {
	case pledge.Manifest.String(), pledge.Anything.String(), sealed, area:
		return nil
	}
	return fmt.Errorf("pledge %q is not one of manifest, sealed and anything", s.Pledge)
}
