// Package photo makes records of JPEG photographs, from their EXIF, XMP and IPTC, each with a thumbnail.
package photo

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tidewater/internal/base/bug"
	"tidewater/internal/model/record"
)

// Limits on one picture. Files and decoded pictures each have a budget that all the workers share.
const (
	maxFile    = 128 << 20
	maxDecoded = 384 << 20
)

var errLink = errors.New("it is a link to a folder, or to nothing, and is not followed; import that folder by its own path, and begin the link's name with a dot or remove it")

// Folder is the photographs in a folder and those below it, or a single one.
type Folder struct {
	// Names are their paths within it, with forward slashes, in order.
	Names []string
	// Others counts the files that are not named as JPEGs.
	Others int
	// Links are those of the Names that lead to a folder or to nothing, as to a disk that is not mounted.
	Links []string
	// Path is what was listed. Version differs once a photograph has come, gone or changed, and Written is the latest time of any entry.
	Path, Version string
	Written       time.Time

	dir string
}

// IsAt reports whether a path is that of a folder, or is named as a JPEG.
func IsAt(path string) bool {
	info, err := os.Stat(path)
	return err == nil && (info.IsDir() || IsJPEG(path))
}

// IsJPEG reports whether a file is named as one.
func IsJPEG(name string) bool {
	extension := strings.ToLower(filepath.Ext(name))
	return extension == ".jpg" || extension == ".jpeg"
}

// systemFolders are where Windows and file servers keep deleted files, old versions and previews.
var systemFolders = []string{
	"$RECYCLE.BIN", "System Volume Information", "#recycle", "#snapshot", "@eaDir", "@Recycle", "@Recently-Snapshot",
	"~snapshot", "~snapsht", "Network Trash Folder", "lost+found", "DfsrPrivate", "__MACOSX",
}

func isPassedOver(name string) bool {
	return strings.HasPrefix(name, ".") || strings.HasPrefix(name, "@GMT-") || // as Samba names its shadow copies
		name == "RECYCLER" || // the bin of older Windows. In any other case it is a plain word
		slices.ContainsFunc(systemFolders, func(folder string) bool { return strings.EqualFold(name, folder) })
}

// List passes over bins, snapshots and names that begin with a dot. It fails if any part cannot be listed, since a sync would delete its records.
func List(path string) (*Folder, error) {
	f, version := &Folder{Path: path, dir: path}, xxh3.New()
	root := path + string(filepath.Separator) // which follows a link
	if info, err := os.Stat(path); err == nil && !info.IsDir() {
		f.dir, root = filepath.Dir(path), path
	}
	err := filepath.WalkDir(root, func(at string, entry fs.DirEntry, err error) error {
		hidden := at != root && isPassedOver(filepath.Base(at))
		if hidden && entry.IsDir() {
			return fs.SkipDir
		} else if err != nil {
			return err
		}
		info, errStat := os.Stat(at)
		if errStat == nil && info.ModTime().After(f.Written) {
			f.Written = info.ModTime()
		}
		isLink := entry.Type()&fs.ModeSymlink != 0 && (errStat != nil || info.IsDir())
		switch {
		case hidden, entry.IsDir():
		case IsJPEG(at), isLink:
			at, err = filepath.Rel(f.dir, at)
			if f.Names = append(f.Names, filepath.ToSlash(at)); isLink {
				f.Links = append(f.Links, filepath.ToSlash(at))
			} else if errStat == nil { // otherwise it is a bad row
				fmt.Fprintln(version, info.Size(), info.ModTime().UnixNano())
			}
			fmt.Fprintln(version, at)
		default:
			f.Others++
		}
		return err
	})
	f.Version = fmt.Sprint(version.Sum128())
	if err == nil && len(f.Names) == 0 {
		err = fmt.Errorf("%s has no file named .jpg or .jpeg; to import a table in it, name that file", path)
	}
	return f, err
}

// Options say how photographs are read.
type Options struct {
	// Zoned says that the user has named the zone of the cameras' clocks, and Undated that a photograph needs no time.
	Zoned, Undated bool
	// Progress is told how many are done.
	Progress func(int)
}

// Write writes one Feature a line, for each of the Names. One that could not be read has only its id, and has its cause in faults, by line.
func (f *Folder) Write(ctx context.Context, w io.Writer, o Options) (faults map[int]error, _ error) {
	type result struct {
		feature feature
		fault   error
	}
	group, ctx := errgroup.WithContext(ctx)
	r := reader{Options: o, files: semaphore.NewWeighted(maxFile), decoded: semaphore.NewWeighted(maxDecoded)}
	results := make(chan chan result, 2*runtime.GOMAXPROCS(0)) // in order, and so many ahead
	group.Go(func() error {
		defer close(results)
		for _, name := range f.Names {
			done := make(chan result, 1)
			select {
			case results <- done:
			case <-ctx.Done():
				return ctx.Err()
			}
			group.Go(func() error {
				feature, fault := feature{}, errLink
				if !slices.Contains(f.Links, name) {
					feature, fault = r.read(ctx, f.dir, name)
				}
				done <- result{feature, fault}
				return nil
			})
		}
		return nil
	})
	faults = map[int]error{}
	group.Go(func() error {
		lines, line := json.NewEncoder(w), 0
		lines.SetEscapeHTML(false)
		for done := range results {
			result := <-done
			if line++; result.fault != nil {
				faults[line], result.feature = result.fault, feature{Type: "Feature", ID: f.Names[line-1]}
			}
			if err := errors.Join(ctx.Err(), lines.Encode(result.feature)); err != nil {
				return err
			}
			o.Progress(line)
		}
		return nil
	})
	return faults, group.Wait()
}

type feature struct {
	Type       string           `json:"type"`
	ID         string           `json:"id"`
	Geometry   *point           `json:"geometry"`
	Assets     map[string]asset `json:"assets,omitempty"`
	Properties properties       `json:"properties"`
}

type point struct {
	Type        string     `json:"type"`
	Coordinates [2]float64 `json:"coordinates"`
}

type asset struct {
	Href  string   `json:"href"`
	Type  string   `json:"type"`
	Roles []string `json:"roles"`
}

type properties struct {
	Datetime    *string  `json:"datetime"`
	Title       string   `json:"title,omitempty"`
	Description string   `json:"description,omitempty"`
	Keywords    []string `json:"keywords,omitempty"`
	Instruments []string `json:"instruments,omitempty"`
}

type reader struct {
	Options
	files, decoded *semaphore.Weighted // bytes of memory, taken in that order
}

func (r *reader) read(ctx context.Context, dir, name string) (_ feature, err error) {
	defer bug.Contain(&err)
	path := filepath.Join(dir, filepath.FromSlash(name))
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return feature{}, err
	case !utf8.ValidString(name):
		return feature{}, errors.New("its name is not UTF-8, and so can be no id")
	case !info.Mode().IsRegular():
		return feature{}, errors.New("it is not a plain file")
	case info.Size() > maxFile:
		return feature{}, fmt.Errorf("the file is larger than %d MiB", maxFile>>20)
	}
	if err := r.files.Acquire(ctx, info.Size()); err != nil {
		return feature{}, err
	}
	defer r.files.Release(info.Size())
	file, err := readUpTo(path, info.Size())
	if err != nil {
		return feature{}, err
	}
	return r.describe(ctx, name, file)
}

func readUpTo(path string, size int64) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	file := make([]byte, size)
	_, err = io.ReadFull(f, file)
	return file, err
}

func (r *reader) describe(ctx context.Context, name string, file []byte) (feature, error) {
	if !bytes.HasPrefix(file, []byte{0xff, startOfImage}) {
		return feature{}, errors.New("it is not a JPEG")
	}
	small, err := shrink(ctx, file, r.decoded)
	if err != nil {
		return feature{}, err
	}
	tags, err := readTags(file)
	if err != nil {
		return feature{}, fmt.Errorf("its EXIF, XMP or IPTC is damaged: %w", err)
	}
	f := feature{Type: "Feature", ID: name, Properties: tags.properties(name, r.Zoned)}
	if f.Properties.Datetime == nil && !r.Undated {
		return f, errors.New("it does not say when it was taken; --undated gives such photographs a time")
	}
	f.Geometry = tags.position()
	thumbnail, err := encode(upright(small, tags.orientation()))
	f.Assets = map[string]asset{"thumbnail": {record.ThumbnailHref(thumbnail), record.ThumbnailType, []string{"thumbnail"}}}
	return f, err
}
