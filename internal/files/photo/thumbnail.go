package photo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"image/jpeg"

	"golang.org/x/image/draw"
	"golang.org/x/sync/semaphore"
)

const (
	// thumbnailSide is the most pixels along a thumbnail, and leastSide the fewest that it gets if the picture has so many.
	thumbnailSide, leastSide = 320, 240
	// thumbnailBytes keeps a record within a spreadsheet's cell of 32,767 characters.
	thumbnailBytes = 20_000
	// maxScans is ten times what a progressive picture usually has. A scan of a few bytes costs a pass over all its pixels.
	maxScans = 100
)

// shrink returns a picture at the size of its thumbnail. It takes what it needs from a budget of maxDecoded bytes.
func shrink(ctx context.Context, file []byte, memory *semaphore.Weighted) (*image.RGBA, error) {
	f, err := readFrame(file)
	if err != nil {
		return nil, damaged(err)
	}
	// image/jpeg keeps a byte for each sample, may convert them, and keeps four more while it gathers several scans.
	decode, need := func() (image.Image, error) { return jpeg.Decode(bytes.NewReader(file)) }, f.samples()
	switch {
	case f.isPlain() && max(f.width, f.height) >= 8*leastSide:
		decode, need = f.eighth, need/64
	case f.progressive && f.scans() > maxScans:
		return nil, fmt.Errorf("it has over %d scans, which would take too long to decode", maxScans)
	case f.progressive:
		need *= 5
	case !f.isPlain():
		need *= 3
	}
	if need > maxDecoded {
		return nil, fmt.Errorf("at %d by %d pixels it would take more than %d MiB to decode", f.width, f.height, maxDecoded>>20)
	}
	if err := memory.Acquire(ctx, need); err != nil {
		return nil, err
	}
	defer memory.Release(need)
	picture, err := decode()
	if err != nil {
		return nil, damaged(err)
	}
	size := picture.Bounds().Size()
	if longer := max(size.X, size.Y); longer > thumbnailSide {
		size = image.Pt(max(size.X*thumbnailSide/longer, 1), max(size.Y*thumbnailSide/longer, 1))
	}
	return scaled(picture, size), nil
}

func damaged(err error) error {
	if _, unsupported := errors.AsType[jpeg.UnsupportedError](err); unsupported {
		return err
	}
	return fmt.Errorf("the picture is damaged: %w", err)
}

// scaled first samples a large picture at thrice the size, so that its cost does not depend on the picture's.
func scaled(picture image.Image, size image.Point) *image.RGBA {
	if picture.Bounds().Dx() > 3*size.X {
		sampled := image.NewRGBA(image.Rectangle{Max: size.Mul(3)})
		draw.NearestNeighbor.Scale(sampled, sampled.Rect, picture, picture.Bounds(), draw.Src, nil)
		picture = sampled
	}
	small := image.NewRGBA(image.Rectangle{Max: size})
	draw.BiLinear.Scale(small, small.Rect, picture, picture.Bounds(), draw.Src, nil)
	return small
}

// upright turns and mirrors a picture as an EXIF orientation says.
func upright(stored *image.RGBA, orientation int) *image.RGBA {
	if orientation < 2 || orientation > 8 {
		return stored
	}
	size, transposed := stored.Rect.Size(), orientation >= 5
	if transposed {
		size.X, size.Y = size.Y, size.X
	}
	shown := image.NewRGBA(image.Rectangle{Max: size})
	for y := range stored.Rect.Dy() {
		for x := range stored.Rect.Dx() {
			to := image.Pt(x, y)
			if transposed {
				to = image.Pt(y, x)
			}
			if orientation%4 >= 2 {
				to.X = size.X - 1 - to.X
			}
			if orientation%4 == 3 || orientation%4 == 0 {
				to.Y = size.Y - 1 - to.Y
			}
			shown.SetRGBA(to.X, to.Y, stored.RGBAAt(x, y))
		}
	}
	return shown
}

// encode writes only pixels, so that none of the photograph's tags is in its thumbnail.
func encode(picture image.Image) ([]byte, error) {
	var file bytes.Buffer
	for quality := 70; ; quality = quality * 2 / 3 {
		file.Reset()
		if err := jpeg.Encode(&file, picture, &jpeg.Options{Quality: quality}); err != nil || file.Len() <= thumbnailBytes || quality <= 1 {
			return file.Bytes(), err
		}
	}
}
