package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"

	"tidewater/internal/model/record"
)

// Move gives a record another source, or none, in one step. What hid it becomes its own value. One that is gone stays so.
func (c Client) Move(ctx context.Context, archive, id, source string) error {
	properties := map[string]any{record.SourceProperty: nil}
	if source != "" {
		properties[record.SourceProperty] = source
	}
	patch, _ := json.Marshal(map[string]any{"properties": properties}) // strings always encode
	_, _, err := c.do(ctx, writePatience, http.MethodPatch, "/collections/"+url.PathEscape(archive)+"/items/"+url.PathEscape(id), patch)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status == http.StatusNotFound {
		return nil
	}
	return err
}
