package photo

import (
	"bytes"
	"image"
	"image/color"
	"image/jpeg"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/semaphore"

	"tidewater/internal/files/photo/phototest"
	"tidewater/internal/model/record"
)

const noon = "2024:05:06 12:00:00"

func check(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// read returns the lines and the faults of a folder with some files.
func read(t *testing.T, o Options, files map[string][]byte) (lines []string, faults map[int]error) {
	dir := t.TempDir()
	for name, file := range files {
		check(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		check(t, os.WriteFile(filepath.Join(dir, name), file, 0o600))
	}
	folder, err := List(dir)
	check(t, err)
	var text strings.Builder
	o.Progress = func(int) {}
	faults, err = folder.Write(t.Context(), &text, o)
	check(t, err)
	return slices.Collect(strings.Lines(text.String())), faults
}

func TestTimePositionAndCaptionAreTheCameras(t *testing.T) {
	fix := func(day string, hour, minute uint32) phototest.EXIF {
		return phototest.EXIF{Taken: noon, FixDay: day, FixHourAndMinute: [2]uint32{hour, minute}}
	}
	for _, c := range []struct {
		exif  phototest.EXIF
		zoned bool
		want  string
	}{
		{phototest.EXIF{Taken: noon, Offset: "-04:00", Lon: -76.25, Lat: -37.5, Caption: "Bluff"}, true, `["2024-05-06T12:00:00-04:00",[-76.25,-37.5],"Bluff"]`},
		{phototest.EXIF{Taken: noon, Offset: "   :  ", Lon: 1, Caption: "OLYMPUS DIGITAL CAMERA  "}, false, `["2024-05-06T12:00:00",[1,0]]`},
		{phototest.EXIF{Taken: noon, Caption: "Oil"}, false, `["2024-05-06T12:00:00","Oil"]`},
		{fix("2024:05:06", 6, 29), false, `["2024-05-06T06:30:00Z"]`},
		{fix("2024:05:06", 6, 29), true, `["2024-05-06T12:00:00"]`},
		{fix("2024:05:06", 6, 22), false, `["2024-05-06T12:00:00"]`},
		{fix("2024:05:01", 12, 0), false, `["2024-05-06T12:00:00"]`},
		{phototest.EXIF{Taken: "0000:00:00 00:00:00", FixDay: "2024:05:06"}, false, `["2024-05-06T00:00:00Z"]`},
	} {
		lines, faults := read(t, Options{Zoned: c.zoned}, map[string][]byte{"a.jpg": c.exif.In(phototest.Picture(16, 16, 1))})
		if got := gjson.Get(lines[0], "[properties.datetime,geometry.coordinates,properties.description]").Raw; got != c.want {
			t.Errorf("%+v gives %s, %v; want %s", c.exif, got, faults, c.want)
		}
	}
}

func TestAThumbnailIsUprightAndHasNoTags(t *testing.T) {
	// Where the stored top left corner is shown, by orientation.
	for orientation, corner := range []image.Point{{0, 0}, {0, 0}, {1, 0}, {1, 1}, {0, 1}, {0, 0}, {1, 0}, {1, 1}, {0, 1}, {0, 0}} {
		exif := phototest.EXIF{Taken: noon, Artist: "Somebody", Orientation: uint16(orientation)}
		lines, _ := read(t, Options{}, map[string][]byte{"a.jpg": exif.In(phototest.Picture(400, 50, 1))})
		rec, err := record.Parse([]byte(strings.Replace(lines[0], "12:00:00", "12:00:00Z", 1)))
		check(t, err)
		file := record.Thumbnail(rec.JSON)
		picture, err := jpeg.Decode(bytes.NewReader(file))
		check(t, err)
		size := image.Pt(320, 40)
		if orientation >= 5 && orientation <= 8 {
			size = image.Pt(40, 320)
		}
		if red, _, _, _ := picture.At(corner.X*(size.X-1), corner.Y*(size.Y-1)).RGBA(); picture.Bounds().Size() != size || red < 0xe000 {
			t.Errorf("orientation %d: the size is %v, and the red at %v is %#x", orientation, picture.Bounds().Size(), corner, red)
		}
		if bytes.Contains(file, []byte("Exif")) || strings.Contains(lines[0]+string(file), exif.Artist) {
			t.Error("the record has tags that it should not")
		}
	}
}

// resized returns a JPEG that claims another size and kind.
func resized(file []byte, marker byte, side uint16) []byte {
	file = slices.Clone(file)
	copy(file[bytes.Index(file, []byte{0xff, baselineFrame})+1:], []byte{marker, 0, 17, 8, byte(side >> 8), byte(side), byte(side >> 8), byte(side)})
	return file
}

func TestADamagedOrHugePictureIsOneFault(t *testing.T) {
	dated := phototest.EXIF{Taken: noon}.In
	small, wide := dated(phototest.Picture(64, 64, 1)), dated(phototest.Picture(2000, 32, 1))
	lines, faults := read(t, Options{}, map[string][]byte{
		"1.jpg": small[:len(small)-200], "2.JPG": wide[:len(wide)-200], "3.jpeg": []byte("text"), "4.jpg": append(slices.Clone(wide[:len(wide)/2]), make([]byte, 2*len(wide))...),
		"5.jpg": resized(small, progressiveFrame, 65535), "6.jpg": resized(small, baselineFrame, 65535), "7.jpg": phototest.Picture(8, 8, 1),
		"8/a.jpg": wide, "8/._a.jpg": nil, ".trash/b.jpg": nil, "notes.txt": nil,
	})
	for i, want := range []string{"damaged", "damaged", "not a JPEG", "damaged", "65535 by 65535", "damaged", "--undated"} {
		if err := faults[i+1]; err == nil || !strings.Contains(err.Error(), want) || gjson.Get(lines[i], "id").Str[0] != byte('1'+i) {
			t.Errorf("line %d is %s with the fault %v; want %q", i+1, lines[i], err, want)
		}
	}
	if len(lines) != 8 || len(faults) != 7 || gjson.Get(lines[7], "id").Str != "8/a.jpg" {
		t.Errorf("%d lines, with the faults %v", len(lines), faults)
	}
}

func TestAPictureOfEndlessScansIsRefused(t *testing.T) {
	file, err := os.ReadFile("testdata/progressive.jpg")
	check(t, err)
	end := len(file) - 2
	more := bytes.Repeat(file[bytes.LastIndex(file, []byte{0xff, startOfScan}):end], maxScans)
	_, faults := read(t, Options{Undated: true}, map[string][]byte{"1.jpg": slices.Concat(file[:end], more, file[end:]), "2.jpg": slices.Concat(file, []byte{0, 2}, more)})
	if faults[1] == nil || !strings.Contains(faults[1].Error(), "scans") || faults[2] != nil {
		t.Errorf("the faults are %v", faults)
	}
}

// samples were written by libjpeg-turbo's cjpeg, in the ways that their names say, of one drawn picture.
func samples(t testing.TB) (files [][]byte) {
	paths, err := filepath.Glob("testdata/*.jpg")
	for _, path := range paths {
		file, err := os.ReadFile(path)
		check(t, err)
		files = append(files, file)
	}
	check(t, err)
	return append(files, phototest.Picture(50, 35, 1))
}

func luma(c color.Color) int {
	if c, ok := c.(color.YCbCr); ok {
		return int(c.Y)
	}
	return int(c.(color.Gray).Y)
}

func TestAnEighthHasTheMeanOfEachBlock(t *testing.T) {
	for i, file := range samples(t) {
		f, err := readFrame(file)
		check(t, err)
		if f.progressive == f.isPlain() {
			t.Fatalf("sample %d: plain is %v", i, f.isPlain())
		} else if f.progressive {
			continue
		}
		small, err := f.eighth()
		check(t, err)
		whole, err := jpeg.Decode(bytes.NewReader(file))
		check(t, err)
		for block := range f.width / 8 * (f.height / 8) {
			x, y, sum := block%(f.width/8), block/(f.width/8), 0
			for pixel := range 64 {
				sum += luma(whole.At(8*x+pixel%8, 8*y+pixel/8))
			}
			if got := luma(small.At(x, y)); max(got-sum/64, sum/64-got) > 2 {
				t.Fatalf("sample %d: block %d, %d is %d; want %d", i, x, y, got, sum/64)
			}
		}
	}
}

func FuzzPhotograph(f *testing.F) {
	for _, file := range samples(f) {
		f.Add(phototest.EXIF{Taken: noon, Lon: 1, Lat: 2}.In(file))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		frame, err := readFrame(file)
		if err != nil {
			return
		}
		if frame.isPlain() {
			if small, err := frame.eighth(); err == nil {
				scaled(small, image.Pt(3, 3))
			}
		}
		if frame.samples() < 1<<20 {
			r := reader{decoded: semaphore.NewWeighted(maxDecoded)}
			if got, err := r.describe(t.Context(), "a.jpg", file); err == nil && len(got.Assets["thumbnail"].Href) > 32_000 {
				t.Error("the thumbnail is too large")
			}
		}
	})
}

func BenchmarkTwelveMegapixels(b *testing.B) {
	file := phototest.Picture(4000, 3000, 1)
	b.Run("eighth", func(b *testing.B) {
		for b.SetBytes(int64(len(file))); b.Loop(); {
			small, err := shrink(b.Context(), file, semaphore.NewWeighted(maxDecoded))
			check(b, err)
			check(b, jpeg.Encode(io.Discard, small, nil))
		}
	})
	b.Run("whole", func(b *testing.B) {
		for b.SetBytes(int64(len(file))); b.Loop(); {
			_, err := jpeg.Decode(bytes.NewReader(file))
			check(b, err)
		}
	})
}

func TestBinsAndSnapshotsArePassedOver(t *testing.T) {
	files := map[string][]byte{"Recycler/recycled bottles/a.jpg": nil}
	for _, folder := range []string{"$RECYCLE.BIN/S-1-5-21", "$Recycle.Bin", "old disk/RECYCLER", "System Volume Information", "#recycle", "survey/#snapshot", "survey/@eaDir", "@GMT-2024.05.06-12.00.00", ".Trashes"} {
		files[folder+"/b.jpg"] = nil
	}
	if lines, _ := read(t, Options{}, files); len(lines) != 1 || !strings.Contains(lines[0], "recycled bottles") {
		t.Errorf("read %q", lines)
	}
}
