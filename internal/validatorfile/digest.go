package validatorfile

import (
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"os"
)

// ComputeDigest identifies the files that Load reads, and the release that parses them. It returns zero if a file
// cannot be read, which Load then reports.
func ComputeDigest(path, release string) (digest [sha256.Size]byte) {
	paths, err := listFiles(path, slog.New(slog.DiscardHandler))
	if err != nil {
		return digest
	}
	hash := sha256.New()
	fmt.Fprintf(hash, "%q", release)
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() > maxFileSize {
			return digest
		}
		file, err := os.Open(path)
		if err != nil {
			return digest
		}
		size, err := io.Copy(hash, file)
		file.Close()
		if err != nil {
			return digest
		}
		fmt.Fprintf(hash, "%q%020d", path, size)
	}
	return [sha256.Size]byte(hash.Sum(nil))
}
