package store

// TokensOp returns an op that only notes which tokens the archive has, in a form that the store does not read. It is written alone.
func TokensOp(digests string) Op {
	return Op{Kind: Entry, own: &ownEntry{kind: kindWrite, beside: true, tokens: digests}}
}

// Tokens returns the digests of the last TokensOp that is shown, or "".
func (s *Store) Tokens() string { return s.current.Load().tokens }
