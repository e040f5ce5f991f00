package gen

import "time"

const (
	minPods = 4
	maxPods = 12
	// A pod lives from 5 minutes to 10 hours, and its successor has a new name and new IDs.
	shortestPodLife = 5 * time.Minute
	podLifeOctaves  = 7
	sessionLife     = 20 * time.Minute
	userOctaves     = 22
	podNameDigits   = "bcdfghjklmnpqrstvwxz2456789"
)

// pod is what a collector adds to each line of one container.
type pod struct {
	service *service
	// The pod's fields are those of the Batch from first up to end.
	first, end int
	offset     int // in its log file
}

var namespaces = []string{"storefront", "fulfilment", "finance", "platform", "transport"}

// writeContainerLine writes an ordinary line of one of the host's pods, as a Kubernetes collector ships it.
func (w *writer) writeContainerLine(at int64, h *host, storm bool) {
	place := w.below(1 + w.below(minPods+h.rank%(maxPods-minPods+1)))
	p := &w.pods[place]
	if p.service == nil {
		*p = w.describePod(h, place)
	}
	w.writeLine(at, h, p.service, storm, Container)
	w.fields = append(w.fields, w.fields[p.first:p.end]...)

	stream := "stdout"
	if w.fields[w.firstField].Value == "error" {
		stream = "stderr"
	}
	w.addField("stream", stream)
	start := len(w.text)
	w.number(p.offset)
	w.endField("log.offset", &start)
	p.offset += 240 + len(w.Records[len(w.Records)-1].Message)

	// The lines of a flow share a request and a user. A user keeps a token for a session.
	request := w.flow ^ 0x5bd1e995
	user := uint64(request.skewed(userOctaves))
	w.uuidFrom(&request)
	w.endField("request_id", &start)
	identity := newRandom(w.seed, 3<<60, user)
	w.uuidFrom(&identity)
	w.endField("user_id", &start)
	session := newRandom(w.seed, user, period(w.now, sessionLife, &identity))
	w.noise(&session, base64Digits, 43)
	w.put("=")
	w.endField("session_token", &start)
	w.endRecord()
}

// period numbers the stretch of time that holds now. Stretches have one length, and r shifts where they begin.
func period(now int64, length time.Duration, r *random) uint64 {
	return uint64(now+int64(r.below(int(length)))) / uint64(length)
}

// endField adds the text written since *start as a field, and moves *start past it.
func (w *writer) endField(name string, start *int) string {
	value := w.since(*start)
	w.addField(name, value)
	*start = len(w.text)
	return value
}

// describePod writes the fields of the pod that now holds a place on the host.
func (w *writer) describePod(h *host, place int) pod {
	r := newRandom(w.seed, 5<<60+uint64(h.rank), uint64(place))
	life := shortestPodLife * time.Duration(r.skewed(podLifeOctaves))
	r = newRandom(r.next(), period(w.now, life, &r), 0)
	p := pod{service: pick(&r, services()), first: len(w.fields)}
	p.offset = int(w.now/1e6%int64(life/time.Millisecond)) * 40
	name, namespace := p.service.name, namespaces[p.service.number%len(namespaces)]
	release := newRandom(w.seed, uint64(p.service.number), uint64(r.below(3)))

	w.addField("kubernetes.namespace", namespace)
	w.addField("kubernetes.container.name", name)
	w.addField("kubernetes.labels.app", name)
	start := len(w.text)
	w.noise(&release, podNameDigits, 10)
	template := w.endField("kubernetes.labels.pod-template-hash", &start)
	w.putAll(name, "-", template, "-")
	w.noise(&r, podNameDigits, 5)
	podName := w.endField("kubernetes.pod.name", &start)
	w.uuidFrom(&r)
	w.endField("kubernetes.pod.uid", &start)
	w.put("100.64.")
	w.number(r.below(256))
	w.put(".")
	w.number(r.below(256))
	w.endField("kubernetes.pod.ip", &start)
	w.putAll(h.name, ".", h.region, ".compute.internal")
	w.endField("kubernetes.node.name", &start)
	w.noise(&r, hexDigits, 64)
	container := w.endField("container.id", &start)
	w.putAll("registry.example.com/", name, ":2.")
	w.number(release.below(90))
	w.put("-")
	w.noise(&release, hexDigits, 7)
	w.endField("container.image.name", &start)
	w.putAll("/var/log/containers/", podName, "_", namespace, "_", name, "-", container, ".log")
	w.endField("log.file.path", &start)
	w.putAll(h.region, "abc"[h.rank%3:][:1])
	w.endField("cloud.zone", &start)
	w.putAll("prod-", h.region)
	w.endField("cluster", &start)
	p.end = len(w.fields)
	return p
}

func (w *writer) putAll(texts ...string) {
	for _, text := range texts {
		w.put(text)
	}
}
