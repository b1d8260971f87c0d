package httpapi

import (
	"net/http"
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/access"
)

const (
	eventsPath = "/v1/events"
	reloadPath = "/v1/reload"
)

// handlerFunc returns an error only if it has written nothing. See writeError for the status code.
type handlerFunc func(http.ResponseWriter, *http.Request) error

type route struct {
	methods []string
	pattern string
	handle  handlerFunc
	// isPublic exempts the route from checkAccess.
	isPublic bool
	// role is the lowest that can use the route. It is access.Admin unless it is set.
	role access.Role
	// appliesScope permits tokens that have only some clusters. The response must then depend on no other cluster: see
	// parseClusters. Such a route also takes its parameters in the body of a POST, because a list of IDs can be long.
	appliesScope bool
	// hasParameters is true if handle parses the query. Otherwise any parameter is an error.
	hasParameters bool
}

// newClusterRoute returns a route for every token. handle must take its clusters from parseClusters.
func newClusterRoute(methods []string, pattern string, handle handlerFunc) route {
	return route{
		methods: methods, pattern: pattern, handle: handle, role: access.Read, appliesScope: true, hasParameters: true,
	}
}

func (r *route) acceptsForm() bool {
	return r.appliesScope && r.hasParameters && slices.Contains(r.methods, http.MethodGet)
}

// listRoutes returns the enabled routes.
func (s *server) listRoutes() []route {
	readMethods := []string{http.MethodGet, http.MethodHead}
	routes := []route{
		newClusterRoute(readMethods, "/v1/duties/{type}/{slot}/{validator}", s.handleDuty),
		newClusterRoute(readMethods, "/v1/duties/{type}/{slot}", s.handleDuties),
		newClusterRoute([]string{http.MethodGet}, eventsPath, s.handleEvents),
		newClusterRoute(readMethods, "/v1/validators", s.handleValidators),
		newClusterRoute(readMethods, "/v1/upcoming", s.handleUpcoming),
		{methods: readMethods, pattern: "/v1/status", handle: s.handleStatus, role: access.Read, appliesScope: true},
		{methods: readMethods, pattern: "/livez", handle: handleLiveness, isPublic: true},
		{methods: readMethods, pattern: "/readyz", handle: s.handleReadiness, isPublic: true},
	}
	if s.Metrics != nil {
		routes = append(routes, route{methods: readMethods, pattern: "/metrics", handle: s.handleMetrics, role: access.Read})
	}
	if !s.HasUnsharedSets { // A gateway would wait for its replicas once for each line.
		routes = append(routes, route{
			methods: []string{http.MethodPost}, pattern: batchPath, handle: s.handleBatch, role: access.Read,
			appliesScope: true,
		})
	}
	if s.Explain != nil {
		routes = append(routes, newClusterRoute(readMethods, "/v1/explain/{slot}", s.handleExplain))
	}
	if s.Reload != nil {
		routes = append(routes, route{methods: []string{http.MethodPost}, pattern: reloadPath, handle: s.handleReload})
	}
	return append(routes, s.listHandoverRoutes()...)
}

func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	unknownPath := route{
		pattern: "/", handle: handleUnknownPath, role: access.Read, appliesScope: true, hasParameters: true,
	}
	for _, route := range append(s.listRoutes(), unknownPath) {
		mux.HandleFunc(route.pattern, func(writer http.ResponseWriter, request *http.Request) {
			if err := s.serveRoute(&route, writer, request); err != nil {
				s.delayRefusal(request, err)
				writeError(writer, err)
			}
		})
	}
	name, values := http.CanonicalHeaderKey(duty.ReplicaIDHeader), []string{s.ReplicaID}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		s.admitRequest(request)
		if s.ReplicaID != "" {
			writer.Header()[name] = values // Header.Set would allocate for each query.
		}
		if requestID := request.Header[duty.RequestIDHeader]; requestID != nil {
			writer.Header()[duty.RequestIDHeader] = requestID
		}
		mux.ServeHTTP(writer, request)
	})
}

func (s *server) serveRoute(route *route, writer http.ResponseWriter, request *http.Request) error {
	if err := s.checkLimits(writer, request); err != nil {
		return err
	}
	if !route.isPublic {
		if err := s.checkAccess(route, writer, request); err != nil {
			return err
		}
		// A reload or a handover outlasts a refused connection in a flood, whose token the reload can be revoking.
		if accepted := getConnection(request); route.role == access.Admin && accepted.isRefused {
			s.replaceQueryConnection(accepted)
		}
	}
	if route.acceptsForm() && request.Method == http.MethodPost {
		release, err := s.reserveBody(request, new(byte), getMaxFormLength(request))
		if err != nil {
			return err
		}
		defer release()
		if err := moveFormToQuery(writer, request); err != nil {
			return err
		}
	} else if route.methods != nil && !slices.Contains(route.methods, request.Method) {
		allowed := strings.Join(route.methods, ", ")
		writer.Header().Set("Allow", allowed)
		return newError(http.StatusMethodNotAllowed, "method %.20q is not allowed for %s, expected %s",
			request.Method, route.pattern, allowed)
	}
	if !route.hasParameters {
		if _, err := parseQuery(request); err != nil {
			return err
		}
	}
	return route.handle(writer, request)
}

func handleUnknownPath(_ http.ResponseWriter, request *http.Request) error {
	return newError(http.StatusNotFound, "no route matches path %.200q", request.URL.Path)
}
