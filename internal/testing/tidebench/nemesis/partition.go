package nemesis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/tidebench/history"
)

// requireIsolation keeps the firewall rules off a machine's real network, where other clusters use the same addresses.
func requireIsolation() error {
	interfaces, err := net.Interfaces()
	for _, i := range interfaces {
		if i.Flags&net.FlagUp != 0 && i.Flags&net.FlagLoopback == 0 {
			return errors.New("partitions need a network namespace of their own, but this one has " + i.Name)
		}
	}
	return err
}

// partition cuts one node, a fifth or half of them off from the rest: both ways, one way, or but for one node
// that reaches both sides. Clients still reach every node.
func (n *nemesis) partition(dice *rand.Rand) fault {
	var nodes []cluster.Node
	for _, node := range dice.Perm(len(n.Nodes)) {
		nodes = append(nodes, n.Nodes[node])
	}
	size := []int{1, len(nodes) / 5, len(nodes) / 2}[dice.IntN(3)]
	shape := []string{"both ways", "both ways", "one way", "bridged"}[dice.IntN(4)]
	side, rest := nodes[:size], nodes[size:]
	if shape == "bridged" {
		rest = rest[1:]
	}
	rules := drop(side, rest)
	if shape != "one way" {
		rules += drop(rest, side)
	}
	return n.filter("nemesis", rules, shape, side...)
}

// cut parts one machine from some others, both ways.
func (n *nemesis) cut(machine cluster.Node, from []cluster.Node) fault {
	side := []cluster.Node{machine}
	return n.filter("nemesis_"+strings.ReplaceAll(machine.Dir, "-", "_"), drop(side, from)+drop(from, side), "both ways", machine)
}

// filter holds some rules in a table of the firewall.
func (n *nemesis) filter(name, rules, shape string, side ...cluster.Node) fault {
	return func(hold func()) error {
		ctx := context.Background() // the table is removed even after an interrupt
		table := "table ip " + name + " {\nchain cut {\ntype filter hook input priority 0\n" + rules + "}\n}\n"
		if err := command(ctx, table, "nft", "-f", "-"); err != nil {
			return err
		}
		n.note(history.Fault{Kind: history.Partition, Detail: shape}, side...)
		hold()
		n.note(history.Fault{Kind: "heal"}, side...)
		return command(ctx, "", "nft", "delete", "table", "ip", name)
	}
}

func drop(from, to []cluster.Node) string {
	hosts := func(nodes []cluster.Node) string {
		var list []string
		for _, node := range nodes {
			host, _, _ := strings.Cut(node.PeerAddr, ":")
			list = append(list, host)
		}
		return strings.Join(list, ", ")
	}
	return fmt.Sprintf("ip saddr { %s } ip daddr { %s } drop\n", hosts(from), hosts(to))
}
