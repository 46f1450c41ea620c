// Package permit grants replies leave to send records, and makes the deletes of those records wait for them or end it.
//
// Both kinds of permit are a delivery.Permit. They differ in who acknowledges the delete. For records from this process's
// own store that is this process, so a delete can find a Local permit and withdraw it. For what a search found it is
// another machine, which may be cut off, so a Lease runs out by itself unless it is renewed.
package permit

// surelyLeft returns how much of a body has left, at least, once so many bytes have on the connection.
// Headers, chunks and TLS add less than it takes off, and compression adds nothing.
func surelyLeft(sent int) int { return sent - sent/8 - 1024 }
