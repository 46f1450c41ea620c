package cluster

import "errors"

// Temporary is a cluster on free ports that does not outlive this process.
type Temporary struct {
	*Cluster
	Launcher Launcher
	Ports    Ports
}

// NewTemporary writes a cluster into a temporary folder, without starting it.
// spec.BasePort is only a preference. binary is the tidewater program.
func NewTemporary(binary string, spec Spec) (*Temporary, error) {
	janitor, err := StartJanitor(binary)
	if err != nil {
		return nil, err
	}
	t := &Temporary{Launcher: Launcher{Binary: binary, Neighbours: spec.Nodes, Janitor: janitor}}
	if t.Ports, err = ReservePorts(spec.ports(), spec.BasePort); err == nil {
		spec.BasePort = t.Ports.Base
		t.Cluster, err = Init(janitor.Dir, spec)
	}
	if err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

// Close stops the nodes and removes the folder.
func (t *Temporary) Close() (err error) {
	if t.Cluster != nil {
		_, err = t.Down(t.Processes())
	}
	t.Ports.Release()
	return errors.Join(err, t.Launcher.Janitor.Close())
}
