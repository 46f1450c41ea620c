package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewater/internal/membership/roster"
	"tidewater/internal/node/steward"
)

// remove removes a member, and the mirrors that it hosts, since its operator has their keys. The member goes first, as that step
// waits for nothing. But a removed node takes no further step, so through its own node the mirrors go first.
// For a member that is removed already, it goes on with the mirrors.
func (o *stewardOptions) remove(ctx context.Context, book *steward.Book, host *roster.Member, out io.Writer) error {
	hosts := len(book.Roster.GuestsOf(host)) > 0
	if hosts && book.Roster.Removed(host.Key) {
		return errors.Join(o.removeMirrors(ctx, book, host, out), mirrorsLeft(book, host))
	}
	if hosts && o.isNodeOf(ctx, host) {
		if err := o.removeMirrors(ctx, book, host, out); err != nil {
			return fmt.Errorf("%s was not removed, since the mirrors that it hosts must go first: %w. Run this again with another member's --url", host.Archive, err)
		}
	}
	err := o.signRefreshed(ctx, book, roster.Step{Action: roster.Remove, Archive: host.Archive}, out)
	if !book.Roster.Removed(host.Key) {
		return err
	}
	if err == nil {
		err = o.removeMirrors(ctx, book, host, out)
	}
	return errors.Join(err, mirrorsLeft(book, host))
}

// finishRemovals follows every command that has a --url. A removal that was cut short, or signed across a fork, leaves mirrors behind.
func (o *stewardOptions) finishRemovals(ctx context.Context, out io.Writer) error {
	book, err := steward.Open(o.dir)
	if err != nil || o.node.URL == "" {
		return err
	}
	for _, host := range book.Roster.RemovedHosts() {
		if err == nil {
			err = o.removeMirrors(ctx, book, host, out)
		}
		err = errors.Join(err, mirrorsLeft(book, host))
	}
	return err
}

// mirrorsLeft returns an error for each mirror that a removed member still hosts.
func mirrorsLeft(book *steward.Book, host *roster.Member) (err error) {
	for _, guest := range book.Roster.GuestsOf(host) {
		err = errors.Join(err, fmt.Errorf("the removed member can search through a mirror until you run: tidewater steward remove-mirror %s", guest))
	}
	return err
}

// isNodeOf reports whether --url is known to be a member's own.
func (o *stewardOptions) isNodeOf(ctx context.Context, m *roster.Member) bool {
	if o.node.URL == "" {
		return false
	}
	network, _ := o.node.Network(ctx) // which must not hold up a removal
	return network.Archive == m.Archive
}

func (o *stewardOptions) removeMirrors(ctx context.Context, book *steward.Book, host *roster.Member, out io.Writer) error {
	for _, guest := range book.Roster.GuestsOf(host) {
		fmt.Fprintf(out, "%s hosted the mirror of %s, which must drop that to take writes again, and change its tokens.\n", host.Archive, guest)
		step := roster.Step{Action: roster.SetMirror, Archive: guest}
		err := o.refresh(ctx, book, step)
		if err == nil && slices.Contains(book.Roster.GuestsOf(host), guest) {
			err = o.signRefreshed(ctx, book, step, out)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
