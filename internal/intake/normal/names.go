package normal

// The kinds of field.
const (
	ordinary = iota
	timeKind
	messageKind
	levelKind
	hostKind
	kinds
)

// knownNames lists each kind's names, the plain one first. Of those that a
// line has, the earliest here serves.
var knownNames = [kinds][]string{
	timeKind: {"time", "@timestamp", "timestamp", "ts", "@t", "timereported", "Timestamp", "timeStamp", "Time",
		"__REALTIME_TIMESTAMP", "datetime", "asctime", "timeMillis", "date", "t", "t.$date"},
	messageKind: {"message", "msg", "@message", "@m", "Message", "MESSAGE", "short_message", "_msg", "log", "@mt"},
	levelKind: {"level", "severity", "log.level", "lvl", "loglevel", "log_level", "logLevel", "LogLevel", "Level", "levelname",
		"level_name", "@l", "@level", "severity_text", "severityText", "syslogseverity-text", "PRIORITY", "detected_level"},
	hostKind: {"host", "hostname", "host.name", "host_name", "hostName", "Hostname", "_HOSTNAME", "host.hostname", "fromhost", "k8s.node.name"},
}

// role is a name's place in knownNames.
type role struct{ kind, rank uint8 }

type namedRole struct {
	name string
	role
}

// rolesByHash lets most ordinary names be dismissed without a comparison.
var rolesByHash = func() (table [256][]namedRole) {
	for kind, names := range knownNames {
		for rank, name := range names {
			table[hashName(name)] = append(table[hashName(name)], namedRole{name, role{uint8(kind), uint8(rank)}})
		}
	}
	return table
}()

func hashName(name string) uint8 {
	if name == "" {
		return 0
	}
	return uint8(len(name)*29) + name[0]*7 + name[len(name)-1]*3 + name[len(name)/2]
}

func roleOf(name string) role { return roleWithHash(name, hashName(name)) }

func roleWithHash(name string, hash uint8) role {
	for _, known := range rolesByHash[hash] {
		if known.name == name {
			return known.role
		}
	}
	return role{}
}
