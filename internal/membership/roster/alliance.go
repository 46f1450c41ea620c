package roster

import (
	"encoding/hex"
	"fmt"
)

// AllianceID names an alliance to people and in cards: the start of its charter's digest, in hexadecimal.
type AllianceID string

const allianceIDBytes = 16

// AllianceID returns the ID of the roster's alliance.
func (r *Roster) AllianceID() AllianceID {
	digest := r.Alliance()
	return AllianceID(hex.EncodeToString(digest[:allianceIDBytes]))
}

// ParseAllianceID reads an ID that a person has given.
func ParseAllianceID(text string) (AllianceID, error) {
	id, err := hex.DecodeString(text)
	if err != nil || len(id) != allianceIDBytes {
		return "", fmt.Errorf("%q is not an alliance's id as `tidewater steward list` prints it", text)
	}
	return AllianceID(hex.EncodeToString(id)), nil
}
