package roster

// Archives returns the names of the members' archives, in the order of Members.
func (r *Roster) Archives() []string {
	archives := make([]string, len(r.Members))
	for i, m := range r.Members {
		archives[i] = m.Archive
	}
	return archives
}
