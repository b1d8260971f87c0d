package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"bifrost.internal/dutyd/internal/store/vfs"
)

// maxBackupAttempts bounds the passes over a directory whose files change, and the reads of one such file.
const maxBackupAttempts = 100

// Backup copies the store in dataDir, as it is at one commit, to outputDir, which must be empty or missing. It takes no
// lock on dataDir, so it works while a node runs. The copy is durable if it returns nil. After an error in the
// verification of the copy, that is durable too, and after any other error it is deleted.
func Backup(fileSystem vfs.FileSystem, dataDir, outputDir string) error {
	b := backup{
		source:      &dataDirectory{fileSystem: fileSystem, path: dataDir},
		output:      &dataDirectory{fileSystem: fileSystem, path: outputDir},
		copiedSizes: map[string]int64{},
	}
	if err := b.checkSource(); err != nil {
		return fmt.Errorf("data directory %s: %w", dataDir, err)
	}
	if err := b.lockOutput(); err != nil {
		return fmt.Errorf("output directory %s: %w", outputDir, err)
	}
	err := b.copyStore()
	if err != nil {
		err = errors.Join(fmt.Errorf("copy %s to %s: %w", dataDir, outputDir, err), b.removeCopiesExcept(nil))
	} else if err = verifyStore(b.output); err != nil {
		err = fmt.Errorf("%s has every file of %s and is kept, but fails its verification:\n%w", outputDir, dataDir, err)
	}
	return errors.Join(err, b.output.releaseLock())
}

// backup is one run of Backup.
type backup struct {
	source, output *dataDirectory
	copiedSizes    map[string]int64
	// activeNumber is that of the newest log that had a frame in the previous pass. No commit changes an older one.
	activeNumber uint64
}

func (b *backup) checkSource() error {
	found := &catalog{directory: b.source}
	if _, err := recoverCatalog(found); err != nil {
		return err
	}
	if len(found.segments) == 0 {
		return errNoStore
	}
	return nil
}

func (b *backup) lockOutput() error {
	sourcePath, sourceErr := b.source.fileSystem.ResolvePath(b.source.path)
	outputPath, err := b.output.fileSystem.ResolvePath(b.output.path)
	if err = cmp.Or(sourceErr, err); err != nil {
		return err
	}
	if relativePath, err := filepath.Rel(sourcePath, outputPath); err == nil && filepath.IsLocal(relativePath) {
		return fmt.Errorf("it is inside the data directory %s, expected one outside", b.source.path)
	}
	entries, err := b.output.fileSystem.ListDirectory(b.output.path)
	if ignoreMissing(err) != nil {
		return err
	}
	for _, entry := range entries {
		// A failed backup leaves the lock file, and the root of an empty ext4 volume has lost+found.
		if entry.Name != vfs.LockFileName && entry.Name != "lost+found" {
			return fmt.Errorf("it contains %s, expected an empty or missing directory", entry.Name)
		}
	}
	b.output.path = outputPath
	return b.output.acquireLock()
}

// listDataFiles omits the lock file, which is empty, and the replica ID, because a copy is another replica.
func (d *dataDirectory) listDataFiles() ([]vfs.FileInfo, error) {
	files, err := d.listFiles()
	return slices.DeleteFunc(files, func(file vfs.FileInfo) bool {
		return file.Name == vfs.LockFileName || file.Name == replicaIDFileName
	}), err
}

// copyStore repeats passes until the node has neither created nor deleted a file during one. Each file that the copied
// logs and manifests refer to is then in the copy.
func (b *backup) copyStore() error {
	var copiedFiles []vfs.FileInfo
	for range maxBackupAttempts {
		files, err := b.source.listDataFiles()
		if err != nil {
			return err
		}
		if slices.EqualFunc(files, copiedFiles, func(a, b vfs.FileInfo) bool { return a.Name == b.Name }) {
			return errors.Join(b.removeCopiesExcept(files), b.output.syncEntries())
		}
		if err := b.copyFiles(files); err != nil {
			return err
		}
		copiedFiles = files
	}
	return fmt.Errorf("the node has created or deleted a file during each of %d passes", maxBackupAttempts)
}

// copyFiles copies each file after those that can refer to its content: the logs from the newest, then the other
// mutable files, then the immutable ones.
func (b *backup) copyFiles(files []vfs.FileInfo) error {
	var newestNumber uint64
	for _, file := range slices.Backward(files) {
		log, isSegmentFile := parseFileName(file.Name)
		if _, isCopied := b.copiedSizes[file.Name]; !isSegmentFile || isCopied && log.segmentNumber < b.activeNumber {
			continue
		}
		content, err := b.copyMutableFile(file.Name)
		if err != nil {
			return err
		}
		if len(content) > 0 && content[0] != 0 {
			newestNumber = max(newestNumber, log.segmentNumber)
		}
	}
	b.activeNumber = newestNumber
	for _, file := range files {
		if _, isSegmentFile := parseFileName(file.Name); !isSegmentFile && !isStateFile(file.Name) {
			if _, err := b.copyMutableFile(file.Name); err != nil {
				return err
			}
		}
	}
	for _, file := range files {
		if isStateFile(file.Name) {
			if err := b.copyImmutableFile(file.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

// copyMutableFile reads a file until two reads agree, because a read beside a write can have a part of a frame.
// It skips a deleted file.
func (b *backup) copyMutableFile(name string) (content []byte, err error) {
	for attempt := range maxBackupAttempts {
		previous := content
		err := b.source.readFile(name, func(reader *fileReader) error {
			content = reader.readBytes(0, reader.size)
			return nil
		})
		if err != nil {
			return nil, ignoreMissing(err)
		}
		if attempt > 0 && bytes.Equal(content, previous) {
			return content, b.writeCopy(name, bytes.NewReader(content))
		}
	}
	return nil, fmt.Errorf("%s has changed during each of %d reads", name, maxBackupAttempts)
}

// copyImmutableFile copies a file again only if it was incomplete at its last copy. It skips a deleted file.
func (b *backup) copyImmutableFile(name string) error {
	reader, err := b.source.openReader(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer reader.Close()
	if size, isCopied := b.copiedSizes[name]; isCopied && size == reader.size {
		return nil
	}
	return b.writeCopy(name, reader.newStream(0))
}

func (b *backup) writeCopy(name string, content io.Reader) error {
	return b.output.writeFile(name, func(writer io.Writer) (err error) {
		b.copiedSizes[name], err = io.Copy(writer, content)
		return err
	})
}

func (b *backup) removeCopiesExcept(retainedFiles []vfs.FileInfo) (err error) {
	removed := maps.Clone(b.copiedSizes)
	for _, file := range retainedFiles {
		delete(removed, file.Name)
	}
	for name := range removed {
		err = errors.Join(err, b.output.removeFile(name))
	}
	return err
}
