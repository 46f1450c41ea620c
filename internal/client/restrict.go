package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"tidewater/internal/model/sources"
)

// Restrict hides some of a source's stored records. It may be called again at any time.
func (c Client) Restrict(ctx context.Context, archive string, r sources.Restriction) (result sources.Restricted, err error) {
	err = c.exchange(ctx, "/collections/"+archive+"/restrict", r, &result)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status == http.StatusNotFound {
		err = fmt.Errorf("the node runs a release that cannot hide all of a source, so upgrade it first: %w", err)
	}
	return result, err
}

// ErrNoGuards is the error of Publish at a node of 0.5.0 or earlier.
var ErrNoGuards = errors.New("the node runs a release that holds no rows back")

// Publish may be called again at any time.
func (c Client) Publish(ctx context.Context, archive string, p sources.Publication) (result sources.Published, err error) {
	err = c.exchange(ctx, "/collections/"+archive+"/publish", p, &result)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status == http.StatusNotFound {
		err = ErrNoGuards
	} else if ok && refusal.Status == http.StatusBadRequest && strings.Contains(refusal.Description, `"etags"`) {
		err = fmt.Errorf("the archive runs a release that would also publish a row that has changed meanwhile, so upgrade its node and mirror first: %w", err)
	}
	return result, err
}
