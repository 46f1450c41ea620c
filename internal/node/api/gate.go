package api

import (
	"encoding/json"
	"net/http"

	"tidewater/internal/node/permit"
	"tidewater/internal/node/port"
)

// Whatever is made of a record leaves through port.SendRecords, under a permit for which the record's delete waits.
// TestNoRouteSendsARecordsTextWithoutAPermit has every route.

var errLate = &problem{
	status: http.StatusServiceUnavailable, Code: "ServiceUnavailable", Description: notInTime,
}

// sendHeld runs write while the owners hold the records of a lease. If it is too late to begin, it sends late's reply, which has nothing of them.
func sendHeld(w http.ResponseWriter, r *http.Request, held *permit.Lease, late func() (status int, body []byte), write func()) {
	if held.Expired() { // a refusal tells more than hanging up would
		status, body := late()
		send(w, status, jsonType, body)
		return
	}
	port.SendRecords(w, r, held, write)
}

func refuseAsLate() (status int, body []byte) {
	body, _ = json.Marshal(errLate) // strings always encode
	return errLate.status, body
}
