package datafile

import "slices"

// The words of a header that say that its column holds hemispheres, and those that may also be about a wind, a course or a bank.
const (
	sureHemisphereWords = "hem hemi hemis hemisphere"
	sideWords           = "ns ew nors eorw n s e w north south east west " + southWords + " " + westWords
	signWords           = "h dir direction ref sign ind indicator cardinal"
)

// findHemispheres looks for the column that gives the hemispheres of an axis. Holding N and S does not make one, since
// quadrants, bands and directions do too. Its name must tie it to the axis, or say "hemisphere", or be N/S beside the axis or with an E/W.
// A column that only may be one is doubtful.
func (a *axis) findHemispheres(s *sample, own heading) (sure, doubtful string) {
	k, other := a.axisKind, map[axisKind]axisKind{longitude: latitude, latitude: longitude}[a.axisKind]
	namesSides := func(k axisKind, name string) bool {
		h := k.heading(name)
		return !h.ofAxis && h.stem == "" && h.has(sideWords) && k.holdsHemispheres(s, name)
	}
	sure = s.first(func(name string) bool {
		switch h := k.heading(name); {
		case name == a.degrees:
			return false
		case h.ofAxis && h.stem == own.stem && h.has(sureHemisphereWords+" ns ew dir sign"):
			return s.share(name, func(v string) bool { return k.signOf(v) != 0 }) > 0.5 || k.holdsHemispheres(s, name) || s.isUnseen(a.degrees) && s.isUnseen(name)
		case h.ofAxis:
			return (h.stem == own.stem || h.stem == own.stem+"side") && k.holdsHemispheres(s, name)
		case h.stem == "" && h.has(sureHemisphereWords):
			return k.holdsHemispheres(s, name)
		default:
			return namesSides(k, name) && !h.has(signWords) && (name == a.next(s) || slices.ContainsFunc(s.names, func(fellow string) bool {
				return fellow != name && (namesSides(other, fellow) || other.heading(fellow).ofAxis && other.holdsHemispheres(s, fellow))
			}))
		}
	})
	if sure != "" {
		return sure, ""
	}
	return "", s.first(func(name string) bool {
		h := k.heading(name)
		return name != a.degrees && (namesSides(k, name) && len(name) > 1 ||
			k.holdsHemispheres(s, name) && (h.ofAxis && h.stemIsLast && !isOneOf(h.stem, own.stem+"band "+own.stem+"zone") || h.stem == "" && h.has("h ref sign ind indicator cardinal") && name == a.next(s)))
	})
}
