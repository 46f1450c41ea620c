package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/local/cluster"
	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/emulator"
	"tidewater/internal/testing/links"
)

func (o *emulateOptions) run(cmd *cobra.Command, args []string) (err error) {
	if _, err := links.Parse(o.links); err != nil {
		return err
	}
	c, err := o.layOut(cmd)
	if err != nil {
		return err
	}
	o.spec.Archives = len(c.Nodes)
	archives, err := corpus.New(o.spec)
	if err != nil {
		return err
	}
	world, err := o.world(archives)
	if err != nil {
		return err
	}
	running, err := emulator.StartCluster(cmd.Context(), world, c, o.program)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.Close()) }()
	if err := describeMachines(running, world, filepath.Join(o.dir, "machines.json")); err != nil {
		return err
	}
	if err := runAsClient(cmd, running, "sh", "-c", o.first); err != nil {
		return fmt.Errorf("--first: %w", err)
	}
	began := time.Now()
	running.Begin()
	failure := runAsClient(cmd, running, args...)
	if exit := new(exec.ExitError); errors.As(failure, &exit) && exit.ExitCode() == 2 {
		failure = fmt.Errorf("%s says that %w", args[0], errBroken)
	}
	result := emulated{Loads: world.Loads(time.Since(began), slices.Collect(maps.Keys(running.Processes)), running.Traffic), Lateness: running.Lateness()}
	return errors.Join(failure, o.print(cmd, result))
}

// layOut has the program itself make a new cluster, since an earlier release may not read this one's.
func (o *emulateOptions) layOut(cmd *cobra.Command) (*cluster.Cluster, error) {
	c, err := cluster.Load(o.dir)
	if !errors.Is(err, cluster.ErrNoCluster) {
		return c, err
	}
	made, err := exec.CommandContext(cmd.Context(), o.program, "cluster", "init", "--dir", o.dir, "--nodes", strconv.Itoa(o.spec.Archives),
		"--hosts", strings.Join(emulator.Hosts(max(o.spec.Archives, 0)), ","), "--mirrors="+strconv.FormatBool(o.mirrors)).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%s cluster init: %w: %s", o.program, err, made)
	}
	return cluster.Load(o.dir)
}

func describeMachines(running *emulator.Cluster, world *links.World, path string) error {
	type described struct {
		Dir       string `json:"dir"`
		Namespace string `json:"namespace"`
		links.Machine
	}
	var all []described
	for _, machine := range slices.Sorted(maps.Keys(running.Processes)) {
		all = append(all, described{running.Processes[machine].Dir, running.Namespace(machine), world.Machines[machine]})
	}
	text, err := json.MarshalIndent(all, "", "  ")
	return errors.Join(err, os.WriteFile(path, text, 0o600))
}

func runAsClient(cmd *cobra.Command, running *emulator.Cluster, args ...string) error {
	client := exec.CommandContext(cmd.Context(), args[0], args[1:]...)
	client.Stdin, client.Stdout, client.Stderr = cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr()
	client.Env = append(os.Environ(), "NO_PROXY=*", "no_proxy=*") // no proxy can be reached from there
	if err := running.Within(emulator.Clients, client.Start); err != nil {
		return err
	}
	return client.Wait()
}

type emulated struct {
	links.Loads
	Lateness emulator.Lateness `json:"lateness"`
}

func (e emulated) String() string {
	late := e.Lateness.Sum / time.Duration(max(e.Lateness.Packets, 1))
	return fmt.Sprintf("%v\nThe emulator was late by %v a packet, and by %v at worst.", e.Loads, late.Round(time.Microsecond), e.Lateness.Worst.Round(time.Microsecond))
}
