package gateway_test

import (
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
)

// reply is how a stock client's attempt has ended.
type reply string

const (
	gotPrediction reply = "a prediction"
	// gotNoResponse is `duplicate ID`, `unavailable`, or the end of the connection.
	gotNoResponse reply = "no response"
	gotOther      reply = "a refusal, or some other error"
)

func replyByStatus(status int) reply {
	switch status {
	case http.StatusOK:
		return gotPrediction
	case http.StatusConflict, http.StatusServiceUnavailable, http.StatusRequestTimeout:
		return gotNoResponse
	}
	return gotOther
}

func replyByCode(code codes.Code) reply {
	switch code {
	case codes.OK:
		return gotPrediction
	case codes.AlreadyExists, codes.Unavailable:
		return gotNoResponse
	default:
		return gotOther
	}
}

// replyByText reads a stream's error message.
func replyByText(text string) reply {
	switch {
	case text == "":
		return gotPrediction
	case strings.HasPrefix(text, "duplicate ID"), strings.HasPrefix(text, "unavailable"):
		return gotNoResponse
	}
	return gotOther
}

// readReply reads up to that many frames, until a call has ended, by gRPC or REST. It answers pings and settings.
func readReply(framer *http2.Framer, frames int) reply {
	if framer.ReadMetaHeaders == nil {
		framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	}
	got, hasBody := gotOther, false
	for range frames {
		frame, err := framer.ReadFrame()
		if err != nil {
			break
		}
		ended := false
		switch f := frame.(type) {
		case *http2.PingFrame:
			_ = framer.WritePing(true, f.Data)
		case *http2.SettingsFrame:
			if !f.IsAck() {
				_ = framer.WriteSettingsAck()
			}
		case *http2.DataFrame:
			hasBody, ended = hasBody || len(f.Data()) > 0, f.StreamEnded()
		case *http2.MetaHeadersFrame:
			got, ended = replyByFields(f.Fields), f.StreamEnded()
		}
		if ended && got == gotPrediction && !hasBody {
			return gotOther
		} else if ended {
			return got
		}
	}
	return gotNoResponse
}

func replyByFields(fields []hpack.HeaderField) reply {
	got := gotOther
	for _, f := range fields {
		number, _ := strconv.Atoi(f.Value)
		switch f.Name {
		case ":status":
			got = replyByStatus(number)
		case "grpc-status":
			return replyByCode(codes.Code(number))
		}
	}
	return got
}
