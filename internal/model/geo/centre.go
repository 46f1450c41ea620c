package geo

// Centre returns the middle of the bounds of a shape that is not empty. One that is over half the world
// wide may have been split at the antimeridian, so it goes by its first ring, line or point alone.
func (s Shape) Centre() (lon, lat float64) {
	b := s.Bounds()
	if b.East-b.West > 180 {
		for p := range s.paths() {
			b = p.box()
			break
		}
	}
	return (b.West + b.East) / 2, (b.South + b.North) / 2
}
