package config

import (
	"errors"
	"fmt"

	"tidewater/internal/membership/pledge"
)

const (
	sealed = "sealed"
	// area is a setting of release 0.3.0, which now means manifest.
	area = "area"
	// anything is a setting of release 0.4.0, under which a node wrote without its witnesses. It now only keeps the node from being ruled out.
	anything = "anything"
)

// PledgeKind is the pledge that the settings ask for.
func (s *Settings) PledgeKind() pledge.Kind {
	if s.Pledge == anything {
		return pledge.Anything
	}
	return pledge.Manifest
}

// Sealed reports whether the archive takes only deletes.
func (s *Settings) Sealed() bool { return s.Pledge == sealed }

// PledgeNotice returns what to tell an operator whose setting has changed its meaning, or "".
func (s *Settings) PledgeNotice() string {
	switch s.Pledge {
	case area:
		return `pledge = "area" now means "manifest": this node takes no writes while it is cut off from its witnesses. Set "manifest" in ` + SettingsFile
	case anything:
		return `pledge = "anything" is retired: this node now takes no writes while it is cut off from its witnesses. ` +
			`Every search still needs it while it is down, until it has a new key. ` + useForward
	}
	return ""
}

const useForward = "To write while cut off, run a lone node and `tidewater forward`"

// CheckNewPledge refuses a setting that only an existing node may have.
func (s *Settings) CheckNewPledge() error {
	if s.Pledge == anything {
		return errors.New("the pledge anything is retired, and every member's writes need its witnesses. " + useForward)
	}
	return nil
}

func (s *Settings) checkPledge() error {
	switch s.Pledge {
	case pledge.Manifest.String(), anything, sealed, area:
		return nil
	}
	return fmt.Errorf("pledge %q is not one of manifest and sealed", s.Pledge)
}
