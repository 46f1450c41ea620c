package command

import (
	"fmt"
	"io"

	"tidewater/internal/model/schema"
	"tidewater/internal/replication/register"
)

// printPair says which of the archive's two machines leads it.
func printPair(out io.Writer, network schema.Network) {
	p, this, other := network.Pair, "node", "mirror"
	if p == nil {
		return
	}
	if p.Mirror {
		this, other = other, this
	}
	switch archive := printable(network.Archive); {
	case p.Leads && p.InStep:
		fmt.Fprintf(out, "This %s leads %s, and its %s is in step.\n", this, archive, other)
	case p.Leads:
		fmt.Fprintf(out, "This %s leads %s WITHOUT its %s, for which the witnesses hold %.1f of at most %d MiB. A write may have 1 MiB meanwhile.\n",
			this, archive, other, float64(p.BacklogBytes)/(1<<20), register.Limit>>20)
	case p.InStep:
		fmt.Fprintf(out, "The %s leads %s, and this %s is %s.\n", other, archive, this, printable(p.State))
	default:
		fmt.Fprintf(out, "This %s of %s is %s, and does NOT hear its %s.\n", this, archive, printable(p.State), other)
	}
}
