package daemon

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// pollFixture is a loader, and a scheduler that holds only its list.
type pollFixture struct {
	t          *testing.T
	loader     *validatorLoader
	log        bytes.Buffer
	validators []duty.Validator
	digest     [32]byte
	applyCount int
	applyErr   error
}

func startPollFixture(t *testing.T, source ValidatorSource, storedDigest [32]byte) (*pollFixture, error) {
	return startWithStoredList(t, source, storedDigest, storedDigest != [32]byte{}, true)
}

// startWithStoredList starts with five stored validators if hasStoredList is true.
func startWithStoredList(
	t *testing.T, source ValidatorSource, storedDigest [32]byte, hasStoredList, isCurrent bool,
) (*pollFixture, error) {
	f := &pollFixture{t: t}
	polls := &poller{logger: slog.New(slog.NewTextHandler(&f.log, nil))}
	f.loader = newValidatorLoader(&source, "release", polls)
	var stored []duty.Validator
	if hasStoredList {
		stored = make([]duty.Validator, 5)
	}
	f.loader.getStoredCount = func() (int, bool) { return len(stored), hasStoredList && isCurrent }
	var err error
	f.validators, f.digest, err = f.loader.loadValidators(storedDigest)
	if errors.Is(err, scheduler.ErrListUnavailable) {
		f.validators = stored
	}
	return f, err
}

func (f *pollFixture) GetStatus() duty.NodeStatus {
	return duty.NodeStatus{Validators: duty.ValidatorCounts{Total: len(f.validators)}}
}

func (f *pollFixture) PollValidators(load func() ([]duty.Validator, [32]byte, error)) (duty.ValidatorChanges, error) {
	validators, _, err := load()
	if err = errors.Join(err, f.applyErr); err == nil {
		f.validators = validators
		f.applyCount++
	}
	return duty.ValidatorChanges{}, err
}

func (f *pollFixture) ReloadValidatorsFrom(load scheduler.ValidatorLoader) (duty.ValidatorChanges, error) {
	return f.PollValidators(func() ([]duty.Validator, [32]byte, error) { return load([32]byte{}) })
}

// expectPoll expects no error if messagePart is empty.
func (f *pollFixture) expectPoll(validatorCount int, messagePart string) {
	f.t.Helper()
	err := f.loader.pollList(f.t.Context(), f)
	isExpected := (err == nil) == (messagePart == "") && strings.Contains(fmt.Sprint(err), messagePart)
	if !isExpected || len(f.validators) != validatorCount {
		f.t.Errorf("the poll leaves %d validators with error %v, expected %d with %q",
			len(f.validators), err, validatorCount, messagePart)
	}
}

func TestPollAppliesOnlyFilesThatAreCompleteAndStable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		path := harness.WriteFile(t, directory, "list", "1\n2\n3\n")
		f, err := startPollFixture(t, ValidatorSource{ValidatorsPath: directory, ValidatorsPollInterval: time.Minute},
			[32]byte{})
		require.NoError(t, err)
		if f.expectPoll(3, ""); f.applyCount > 0 {
			t.Error("an unchanged list was applied")
		}
		for content, messagePart := range map[string]string{
			"": "empty", "# none\n": "no validator", "[]": "no validator", "1\n0x12\n": "list:2",
			`["0x12`: "ends inside a value",
		} {
			harness.WriteFile(t, directory, "list", content)
			f.expectPoll(3, messagePart)
		}
		require.NoError(t, os.Remove(path))
		f.expectPoll(3, "no validator")
		require.NoError(t, os.Symlink(filepath.Join("..data", "list"), path))
		f.expectPoll(3, "no such file")
		require.NoError(t, os.Remove(path))

		harness.WriteFile(t, directory, "list", "1\n2\n")
		time.AfterFunc(maxDebounceDelay/2, func() { harness.WriteFile(t, directory, "list", "1\n2\n3\n4\n") })
		f.expectPoll(3, "changed between two reads")
		f.applyErr = errors.New("conflicting clusters")
		f.expectPoll(3, "conflicting clusters")
		f.applyErr = nil
		f.expectPoll(4, "")

		harness.WriteFile(t, directory, "list", "1\n")
		f.validators, _, err = f.loader.loadValidators([32]byte{})
		require.NoError(t, err)
		harness.WriteFile(t, directory, "list", "1\n2\n3\n4\n") // That is the last polled list, but no longer the one in use.
		f.expectPoll(4, "")
		harness.WriteFile(t, directory, "list", "1\n")
		f.expectPoll(1, "")
	})
}

func formatKeys(documentFormat, keyFormat string, indices ...duty.ValidatorIndex) string {
	var elements []string
	for _, index := range indices {
		elements = append(elements, fmt.Sprintf(keyFormat, beacontest.GetPublicKey(index)))
	}
	return fmt.Sprintf(documentFormat, strings.Join(elements, ","))
}

func TestPollAppliesOnlyACompleteResponseOfASigner(t *testing.T) {
	var handler atomic.Pointer[http.HandlerFunc]
	respondWith := func(body string) {
		handler.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, body)
		})))
	}
	url := harness.ServeHandler(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer api-token" {
			writer.WriteHeader(http.StatusUnauthorized)
			return
		}
		(*handler.Load())(writer, request)
	}))
	source := ValidatorSource{
		ValidatorsPath: url + "/keys?secret", ValidatorsPollInterval: time.Millisecond,
		ValidatorsTokenFile: harness.WriteFile(t, t.TempDir(), "token", "api-token\n"),
	}
	respondWith(formatKeys("[%s]", `"%s"`, 1, 2, 3))
	f, err := startPollFixture(t, source, [32]byte{})
	require.NoError(t, err)
	respondWith(formatKeys(`{"data":[%s]}`, `{"validating_pubkey":"%s","derivation_path":"","readonly":false}`, 3, 1, 2))
	if f.expectPoll(3, ""); f.applyCount > 0 {
		t.Error("the same keys in another order were applied")
	}
	complete := formatKeys(`{"data":[%s]}`, `{"pubkey":"%s","url":"https://signer.test","readonly":true}`, 1, 2, 3, 4, 5)
	for response, messagePart := range map[string]string{
		"200 OK\r\nContent-Length: 900\r\n\r\n1\n2\n3\n4\n":            "incomplete response",
		"200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\n1\n2\n\r\n":  "incomplete response",
		"200 OK\r\n\r\n1\n2\n3\n4\n":                                   "can be cut off",
		"200 OK\r\n\r\n" + complete[:len(complete)-2]:                  "ends inside a value",
		"200 OK\r\n\r\n[]":                                             "no validator",
		"200 OK\r\n\r\n" + `{"data":[]}`:                               "no validator",
		"200 OK\r\n\r\n" + `{"message":"locked"}`:                      "unknown JSON format",
		"200 OK\r\n\r\n" + formatKeys("[%s]", `"%s"`, 1):               "under half of the 3",
		"200 OK\r\nContent-Type: text/html\r\n\r\n<p>Sign in":          "web page",
		"200 OK\r\nContent-Length: 300000000\r\n\r\n":                  "limit of 256 MiB",
		"206 Partial Content\r\n\r\n" + complete:                       "status 206",
		"302 Found\r\nLocation: /other\r\nContent-Length: 0\r\n\r\n":   "status 302",
		"500 Internal Server Error\r\nContent-Length: 4\r\n\r\n1\n2\n": "status 500",
	} {
		handler.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if connection, _, err := http.NewResponseController(writer).Hijack(); err == nil {
				_, _ = io.WriteString(connection, "HTTP/1.1 "+response)
				connection.Close()
			}
		})))
		f.expectPoll(3, messagePart)
	}
	respondWith(complete)
	f.expectPoll(5, "")
	respondWith("[]")
	if _, err := f.loader.reloadList(f, &source); !errors.Is(err, errEmptyList) {
		t.Errorf("a reload of an empty response returns %v", err)
	}
	if _, _, err := f.loader.loadValidators([32]byte{}); err != nil {
		t.Errorf("a handover's read of an empty response returns %v, expected an empty list", err)
	}
	respondWith(formatKeys("[%s]", `"%s"`, 1, 2))
	if _, err := startPollFixture(t, source, f.digest); !errors.Is(err, scheduler.ErrListUnavailable) {
		t.Errorf("a restart with 2 of 5 keys returns %v, expected the stored list", err)
	}
	require.NoError(t, os.WriteFile(source.ValidatorsTokenFile, []byte("outdated"), 0o600))
	f.expectPoll(5, "check the token")

	if _, err := startPollFixture(t, source, [32]byte{}); !errors.Is(err, scheduler.ErrListUnavailable) {
		t.Errorf("a first start returns %v, expected the node to run without a list", err)
	}
	restarted, err := startPollFixture(t, source, f.digest)
	if !errors.Is(err, scheduler.ErrListUnavailable) || !restarted.loader.poller.hasFailed.Load() {
		t.Errorf("a restart returns %v, expected the stored list and a failed poll", err)
	}
	if log := f.log.String() + restarted.log.String(); strings.Contains(log, "secret") {
		t.Errorf("the log has the URL's query:\n%s", log)
	}
}

func TestListIsFetchedWithAClientCertificate(t *testing.T) {
	certificate, directory := harness.NewCertificate(t, "dutyd"), t.TempDir()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "7,alpha\n")
	}))
	server.TLS = &tls.Config{ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: certificate.NewRootCAs()}
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.StartTLS()
	defer server.Close()
	serverPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	source := ValidatorSource{ValidatorsPath: server.URL}
	for _, addSetting := range []func(){
		func() { source.ValidatorsCAFile = harness.WriteFile(t, directory, "ca", string(serverPEM)) },
		func() {
			source.ValidatorsCertFile = harness.WriteFile(t, directory, "cert", certificate.CertificatePEM)
		},
		func() { source.ValidatorsKeyFile = harness.WriteFile(t, directory, "key", certificate.KeyPEM) },
	} {
		if _, err := startPollFixture(t, source, [32]byte{}); err == nil {
			t.Errorf("the list was fetched with %+v", source)
		}
		addSetting()
	}
	if f, err := startPollFixture(t, source, [32]byte{}); err != nil || len(f.validators) != 1 {
		t.Errorf("the list is %v, %v; expected one validator", f.validators, err)
	}
}

func TestStartAfterADowntimeTakesWhatTheURLLists(t *testing.T) {
	var body atomic.Pointer[string]
	source := ValidatorSource{ValidatorsPath: harness.ServeHandler(t,
		http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, *body.Load()) }))}
	for _, isCurrent := range []bool{false, true} {
		body.Store(new("1\n2\n3\n")) // The signer is loading its keys.
		f, err := startWithStoredList(t, source, [32]byte{}, true, isCurrent)
		if delay := f.loader.getPollDelay(
			time.Minute,
		); !errors.Is(err, scheduler.ErrListUnavailable) ||
			delay != time.Second {
			t.Fatalf("the start returns %v and polls after %s, expected the stored list and 1s", err, delay)
		}
		body.Store(new("1\n2\n3\n4\n"))
		f.expectPoll(5, "changed between two reads")
		f.expectPoll(4, "")
	}

	body.Store(new("[]"))
	f, err := startWithStoredList(t, source, [32]byte{}, true, false)
	if delay := f.loader.getPollDelay(time.Minute); !errors.Is(err, scheduler.ErrListUnavailable) || delay != time.Second {
		t.Fatalf("the start returns %v and polls after %s, expected an unavailable list and 1s", err, delay)
	}
	f.expectPoll(5, "no validator")
	body.Store(new("1\n"))
	f.expectPoll(5, "changed between two reads")
	f.expectPoll(1, "")
	if delay := f.loader.getPollDelay(time.Minute); delay != time.Minute {
		t.Errorf("the next poll is after %s, expected 1m", delay)
	}
}

func TestOnlyASuccessfulReloadChangesThePolledPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		newSource := func(name string) *ValidatorSource {
			return &ValidatorSource{ValidatorsPath: filepath.Join(directory, name), ValidatorsPollInterval: time.Minute}
		}
		harness.WriteFile(t, directory, "first", "1\n2\n3\n")
		f, err := startPollFixture(t, *newSource("first"), [32]byte{})
		require.NoError(t, err)
		if _, err := f.loader.reloadList(f, newSource("second")); err == nil {
			t.Fatal("the reload of a missing file has succeeded")
		}
		harness.WriteFile(t, directory, "first", "1\n2\n")
		f.expectPoll(2, "")

		harness.WriteFile(t, directory, "second", "1\n2\n3\n4\n")
		f.applyErr = errors.New("conflicting clusters")
		if _, err := f.loader.reloadList(f, newSource("second")); err == nil {
			t.Fatal("the reload of a refused list has succeeded")
		}
		f.applyErr = nil
		f.expectPoll(2, "")

		_, err = f.loader.reloadList(f, newSource("second"))
		require.NoError(t, err)
		harness.WriteFile(t, directory, "second", "1\n2\n3\n")
		f.expectPoll(3, "")
	})
}
