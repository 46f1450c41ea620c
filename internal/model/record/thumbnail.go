package record

import (
	"bytes"
	"encoding/base64"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/wire"
)

// A record holds its thumbnail as the href of the asset of that name, so whatever hides, deletes or copies the record
// does the same to the picture. Any other data: address is an href like the rest.
const (
	thumbnailMark = ";tidewater=thumbnail;"
	thumbnailData = "data:" + ThumbnailType + thumbnailMark + "base64,"
)

// ThumbnailType is the media type of every thumbnail that a record holds.
const ThumbnailType = "image/jpeg"

// ThumbnailHref returns the href by which a record holds a picture.
func ThumbnailHref(jpeg []byte) string {
	return thumbnailData + base64.StdEncoding.EncodeToString(jpeg)
}

// ThumbnailPath returns where any node serves a record's thumbnail.
func ThumbnailPath(archive, id string) string {
	return "/collections/" + archive + "/thumbnails/" + EscapeID(id)
}

// thumbnailHref returns that member of a stored body, whose memory it shares.
func thumbnailHref(body []byte) gjson.Result {
	if !bytes.HasPrefix(body, []byte(fullBody)) {
		return gjson.Result{}
	}
	return gjson.Get(wire.Lent(body), "assets.thumbnail.href")
}

// heldThumbnail is thumbnailHref for one that is held, or that WithoutThumbnail has emptied.
func heldThumbnail(body []byte) (href gjson.Result, held bool) {
	if !bytes.HasPrefix(body, []byte(fullBody)) || !bytes.Contains(body, []byte(thumbnailMark)) {
		return href, false
	}
	href = thumbnailHref(body)
	return href, strings.HasPrefix(href.Str, thumbnailData)
}

func withHref(body []byte, href gjson.Result, json string) []byte {
	return edited(body, []edit{replace(href, json)})
}

// Thumbnail returns the picture that a stored body holds, or nil.
func Thumbnail(body []byte) []byte {
	if href, held := heldThumbnail(body); held {
		if jpeg, err := base64.StdEncoding.DecodeString(href.Str[len(thumbnailData):]); err == nil && len(jpeg) > 0 {
			return jpeg
		}
	}
	return nil
}

// HoldsPicture reports whether a stored body has the picture itself, which WithoutThumbnail takes out.
func HoldsPicture(body []byte) bool {
	href, held := heldThumbnail(body)
	return held && href.Str != thumbnailData
}

// WithoutThumbnail returns a stored body that only says that it holds a picture, if it does. It never changes its argument.
func WithoutThumbnail(body []byte) []byte {
	if href, held := heldThumbnail(body); held {
		return withHref(body, href, `"`+thumbnailData+`"`)
	}
	return body
}

// WithThumbnailAddress returns a stored body with the address of its picture in place of that. The others are as for AppendItem.
func WithThumbnailAddress(body []byte, archive, id, baseURL string) []byte {
	if href, held := heldThumbnail(body); held {
		return withHref(body, href, `"`+baseURL+ThumbnailPath(archive, id)+`"`)
	}
	return body
}

// NamesOwnThumbnail reports whether r is as WithThumbnailAddress has left a record of an archive.
func (r *Record) NamesOwnThumbnail(archive string) bool {
	href := thumbnailHref(r.JSON).Str
	return href != "" && strings.HasSuffix(href, ThumbnailPath(archive, r.ID))
}

// WithThumbnailOf returns r, which NamesOwnThumbnail, with the picture of a stored body, if that holds one.
func (r *Record) WithThumbnailOf(stored []byte) (*Record, error) {
	if href, held := heldThumbnail(stored); held {
		return ParseStored(withHref(r.JSON, thumbnailHref(r.JSON), href.Raw))
	}
	return r, nil
}
