package summary

// Position names one write in the history of an archive: its sequence, and the epoch and process that made it.
// Two stores that have one position in their histories held the same records just after that write.
type Position struct{ Epoch, Process, Seq uint64 }
