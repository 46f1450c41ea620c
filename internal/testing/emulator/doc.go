// Package emulator runs real processes on the links of a links.World, on one Linux machine and as root.
//
// Each machine is a network namespace whose only way out is a tun device. One thread reads all those devices, passes each
// packet through the world's routers and lines, and writes it to its destination's device when it is due. Clients have
// a namespace too, and reach every machine at once, past its router and its line. No packet can leave these namespaces.
package emulator
