package validatorfile

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"log/slog"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/textfile"
)

// Digest identifies the files of a list, and the release that parses them. Zero identifies none.
type Digest = [sha256.Size]byte

// digestWriter hashes the bytes of each file, followed by its path and size.
type digestWriter struct {
	hash     hash.Hash
	fileSize int
}

func newDigestWriter(release string) *digestWriter {
	w := &digestWriter{hash: sha256.New()}
	fmt.Fprintf(w.hash, "%q", release)
	return w
}

func (w *digestWriter) Write(data []byte) (int, error) {
	w.fileSize += len(data)
	return w.hash.Write(data)
}

func (w *digestWriter) endFile(path string) {
	fmt.Fprintf(w.hash, "%q%020d", path, w.fileSize)
	w.fileSize = 0
}

// ComputeDigest returns the digest of LoadWithDigest without parsing. It returns zero if a file cannot be read, which
// LoadWithDigest then reports.
func ComputeDigest(ctx context.Context, path, release string) Digest {
	paths, err := listFiles(path, slog.New(slog.DiscardHandler))
	if err != nil {
		return Digest{}
	}
	digest := newDigestWriter(release)
	for index, path := range paths {
		if yieldBeforeFile(ctx, index) != nil {
			return Digest{}
		}
		file, err := textfile.OpenRaw(path, maxFileSize)
		if err != nil {
			return Digest{}
		}
		_, err = io.Copy(digest, pacing.NewReader(ctx, file))
		file.Close()
		if err != nil {
			return Digest{}
		}
		digest.endFile(path)
	}
	return Digest(digest.hash.Sum(nil))
}

// LoadWithDigest is Load with the digest of the bytes that it has parsed, which an edit in the meantime cannot change.
// ctx paces it.
func LoadWithDigest(ctx context.Context, path, release string, logger *slog.Logger) ([]duty.Validator, Digest, error) {
	digest := newDigestWriter(release)
	validators, err := loadFiles(ctx, path, logger, digest, digest.endFile)
	return validators, Digest(digest.hash.Sum(nil)), err
}
