package beaconapi_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

const (
	slotDuration = 12 * time.Second
	hedgeDelay   = time.Second
	latency      = 20 * time.Millisecond
	// startSlot is the 21st slot of startEpoch, which is in progress when a test starts.
	startSlot  duty.Slot  = 340
	startEpoch duty.Epoch = 10
	// The chain has validatorCount validators, of which the first listedCount are listed.
	validatorCount, listedCount = 640, 600
	apiURL                      = "http://dutyd.test"
)

// pipeListener is a listener in memory, so that virtual time advances while a connection is open.
type pipeListener struct {
	connections chan net.Conn
	closed      chan struct{}
	close       func()
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error   { l.close(); return nil }
func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{} }

// upstream is a simulated beacon node that answers each route outside the scheduler's with its own host name.
type upstream struct {
	*beacontest.Node
	host   string
	server *http.Server
	// override replaces the node on the requests for which it returns true.
	override atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]

	mutex    sync.Mutex
	received []receivedRequest
}

type receivedRequest struct {
	*http.Request
	body string
}

func (u *upstream) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if isBlockRead, _ := path.Match("/eth/v2/beacon/blocks/0x*", request.URL.Path); isBlockRead {
		u.Node.ServeHTTP(writer, request) // The scheduler sends it in a split, and its path contains publishPath.
		return
	}
	body, _ := io.ReadAll(request.Body)
	request.Body = io.NopCloser(strings.NewReader(string(body)))
	u.mutex.Lock()
	u.received = append(u.received, receivedRequest{request.Clone(context.Background()), string(body)})
	u.mutex.Unlock()
	request.URL.Path = request.URL.Path[max(strings.Index(request.URL.Path, "/eth/"), 0):]
	if override := u.override.Load(); override != nil && (*override)(writer, request) {
		return
	}
	for _, part := range []string{"/duties/", "/events", "/genesis", "/spec", "/syncing", "/headers/", "/states/"} {
		if strings.Contains(request.URL.Path, part) {
			u.Node.ServeHTTP(writer, request)
			return
		}
	}
	fmt.Fprint(writer, u.host)
}

// overridePath serves the requests whose path contains part with handle.
func (u *upstream) overridePath(part string, handle http.HandlerFunc) {
	u.override.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		isMatch := strings.Contains(request.URL.Path, part)
		if isMatch {
			handle(writer, request)
		}
		return isMatch
	}))
}

// takeRequests returns the requests since the last call whose path contains part.
func (u *upstream) takeRequests(part string) (requests []receivedRequest) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, request := range u.received {
		if strings.Contains(request.URL.Path, part) {
			requests = append(requests, request)
		}
	}
	u.received = nil
	return requests
}

// fixture is a scheduler, its Beacon API and its upstreams, in virtual time.
type fixture struct {
	t         *testing.T
	upstreams []*upstream
	listeners map[string]*pipeListener
	client    *http.Client
	config    scheduler.Config
	options   scheduler.BeaconAPIOptions
	scheduler *scheduler.Scheduler
	stop      func()
	handler   atomic.Pointer[http.Handler]
}

// newFixture must be called in a synctest bubble. configure can be nil.
func newFixture(t *testing.T, upstreamCount int, configure func(*beacontest.ChainConfig)) *fixture {
	chain := beacontest.NewChainConfig(1, time.Now().Add(-time.Duration(startSlot)*slotDuration), validatorCount)
	chain.SyncCommitteeSize, chain.PayloadCommitteeSize, chain.GloasEpoch = 16, 4, 2
	if configure != nil {
		configure(&chain)
	}
	f := &fixture{t: t, listeners: map[string]*pipeListener{}}
	f.client = &http.Client{Transport: &http.Transport{DialContext: f.dialHost, DisableKeepAlives: true}}
	f.config = scheduler.Config{DataDir: t.TempDir(), RuntimeDir: t.TempDir(), HTTPClient: f.client}
	for index := range duty.ValidatorIndex(listedCount) {
		f.config.Validators = append(f.config.Validators, duty.Validator{Index: index})
	}
	for index := range upstreamCount {
		node, err := beacontest.New(beacontest.Config{Chain: chain, NodeConfig: beacontest.NodeConfig{LatencyP50: latency}})
		require.NoError(t, err)
		u := &upstream{Node: node, host: fmt.Sprintf("beacon%d.test", index)}
		u.server = f.serveHost(u.host, u)
		f.upstreams, f.config.BeaconNodes = append(f.upstreams, u), append(f.config.BeaconNodes, "http://"+u.host)
	}
	f.serveHost("dutyd.test", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		(*f.handler.Load()).ServeHTTP(writer, request)
	}))
	require.NoError(t, scheduler.InitStore(f.config))
	return f
}

func (f *fixture) serveHost(host string, handler http.Handler) *http.Server {
	listener := &pipeListener{connections: make(chan net.Conn), closed: make(chan struct{})}
	listener.close = sync.OnceFunc(func() { close(listener.closed) })
	f.listeners[host+":80"] = listener
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }() // It ends with Close.
	f.t.Cleanup(func() {
		server.Close()
		time.Sleep(time.Minute) // The goroutines of the connections end.
	})
	return server
}

func (f *fixture) dialHost(_ context.Context, _, address string) (net.Conn, error) {
	clientEnd, serverEnd := net.Pipe()
	select {
	case f.listeners[address].connections <- serverEnd:
		return clientEnd, nil
	case <-f.listeners[address].closed:
		return nil, fmt.Errorf("dial %s: connection refused", address)
	}
}

func (f *fixture) startScheduler() {
	s, err := scheduler.New(f.config)
	require.NoError(f.t, err)
	handler, err := s.NewBeaconAPIHandler(f.options)
	require.NoError(f.t, err)
	f.handler.Store(&handler)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := s.Run(ctx); err != nil {
			f.t.Errorf("Run: %v", err)
		}
	})
	f.scheduler, f.stop = s, func() { cancel(); running.Wait() }
	f.t.Cleanup(f.stop)
}

// startAndResolveDuties returns at the start of startSlot+2, with the duties of two epochs resolved.
func (f *fixture) startAndResolveDuties() *fixture {
	f.startScheduler()
	f.sleepUntil(startSlot+2, 0)
	return f
}

func (f *fixture) getChain() *beacontest.Chain { return f.upstreams[len(f.upstreams)-1].GetChain() }

func (f *fixture) getElapsed() time.Duration { return f.upstreams[0].Now() }

func (f *fixture) sleepUntil(slot duty.Slot, offset time.Duration) {
	time.Sleep(f.getChain().GetSlotStart(slot) + offset - f.getElapsed())
	synctest.Wait()
}

// injectReorg changes the attester duties of startEpoch on all upstreams.
func (f *fixture) injectReorg() {
	now := f.getElapsed()
	reorg := beacontest.Reorg{At: now, Depth: f.getChain().GetReorgDepth(duty.Attester, startEpoch, now)}
	for _, u := range f.upstreams {
		require.NoError(f.t, u.InjectReorg(reorg))
	}
	synctest.Wait()
}

func (f *fixture) addFault(upstreamIndex int, fault beacontest.Fault) {
	require.NoError(f.t, f.upstreams[upstreamIndex].AddFault(fault))
}

type response struct {
	statusCode int
	header     http.Header
	body       string
	duration   time.Duration
}

// openResponse sends a POST if body is not empty. headers alternates names and values.
func (f *fixture) openResponse(url, body string, headers ...string) (*http.Response, error) {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(f.t.Context(), method, url, strings.NewReader(body))
	require.NoError(f.t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	return f.client.Do(request)
}

func (f *fixture) sendTo(url, body string, headers ...string) response {
	start := time.Now()
	received, err := f.openResponse(url, body, headers...)
	if err != nil {
		return response{body: err.Error()}
	}
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	if err != nil {
		return response{body: err.Error()}
	}
	return response{received.StatusCode, received.Header, string(content), time.Since(start)}
}

func (f *fixture) sendRequest(path, body string, headers ...string) response {
	return f.sendTo(apiURL+path, body, headers...)
}

func (f *fixture) expectResponse(actual response, statusCode int, bodyPart string) {
	f.t.Helper()
	if actual.statusCode != statusCode || !strings.Contains(actual.body, bodyPart) {
		f.t.Errorf("response is %d %.300q, expected %d with %q", actual.statusCode, actual.body, statusCode, bodyPart)
	}
}

// expectUpstreamAnswer checks that dutyd answers as the last upstream does, and returns how long it took.
func (f *fixture) expectUpstreamAnswer(path, body string) time.Duration {
	f.t.Helper()
	actual := f.sendRequest(path, body)
	expected := f.sendTo("http://"+f.upstreams[len(f.upstreams)-1].host+path, body)
	if actual.statusCode != expected.statusCode || normalizeJSON(actual.body) != normalizeJSON(expected.body) {
		f.t.Errorf("%s: response is %d %.400s\nexpected %d %.400s", path, actual.statusCode, actual.body,
			expected.statusCode, expected.body)
	}
	return actual.duration
}

func normalizeJSON(text string) string {
	var value any
	if json.Unmarshal([]byte(text), &value) != nil {
		return text
	}
	normalized, _ := json.Marshal(value)
	return string(normalized)
}

func formatIndices(first, end int) string {
	var indices []string
	for index := first; index < end; index++ {
		indices = append(indices, fmt.Sprintf(`"%d"`, index))
	}
	return "[" + strings.Join(indices, ",") + "]"
}

func getAttesterPath(epoch duty.Epoch) string {
	return fmt.Sprint("/eth/v1/validator/duties/attester/", epoch)
}

func hangRequest(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func respondWith(statusCode int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(statusCode)
		fmt.Fprint(writer, body)
	}
}

// runSubtest runs test in virtual time.
func runSubtest(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}
