package core

import (
	"fmt"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/about"
	"tidewater/internal/summary/view"
)

// aboutFile lies in a mirror's folder, and holds the archive's description as the node last sent it, by vfs.SaveCBOR.
const aboutFile, aboutFormat = "about", 1

// MirrorsAbout returns the archive's description from a mirror's folder.
func MirrorsAbout(home vfs.FS) (a about.About, err error) {
	err = vfs.LoadCBOR(home, aboutFile, aboutFormat, &a)
	return a, err
}

// recallAbout passes over a file that is absent or damaged, since the node sends it again.
func (m *Mirror) recallAbout() {
	if a, err := MirrorsAbout(m.cfg.Home); err == nil {
		m.about.Store(&a)
	}
}

func (m *Mirror) takeAbout(a about.About) {
	if old := m.about.Load(); old != nil && *old == a {
		return
	}
	if err := vfs.SaveCBOR(m.cfg.Home, aboutFile, aboutFormat, a); err != nil {
		m.cfg.Failed(fmt.Errorf("storing the archive's description: %w", err))
	}
	m.about.Store(&a)
	m.cfg.Wake(Gossiping)
}

// describeAsNode has the mirror's manifests say of the archive what its node does. If that has sent nothing, its last manifest tells.
func (m *Mirror) describeAsNode(s *seat) {
	a := m.about.Load()
	s.View.Read(func(v *view.State) {
		if last := v.Entries[s.Machine.Member()].Manifest; a == nil && last != nil {
			a = last.About
		}
	})
	if p := m.Publisher(); p != nil && a != nil {
		p.SetAbout(*a)
	}
}
