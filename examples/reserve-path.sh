#!/usr/bin/env bash
# Reserves a path, resizes it and releases it, with curl.
#
#   examples/reserve-path.sh URL SOURCE DESTINATION
#
# A cluster with TLS also needs the environment variables NETQUORUM_AUTHORITY and
# NETQUORUM_TOKEN_FILE.
set -euo pipefail
[[ $# == 3 ]] || { echo "usage: $0 URL SOURCE DESTINATION" >&2; exit 2; }
url=${1%/}/v1/reservations/curl-example
fence_url=${1%/}/v1/fence

send_request() {
  if [[ -n ${NETQUORUM_AUTHORITY:-} ]]; then
    # The header comes from stdin, which keeps the token out of the process list.
    curl -sS --fail-with-body --cacert "$NETQUORUM_AUTHORITY" -H @- "$@" \
      <<<"Authorization: Bearer $(<"$NETQUORUM_TOKEN_FILE")"
  else
    curl -sS --fail-with-body "$@"
  fi
}

# The fence keeps a delayed write from undoing a later one. On STALE_FENCE, call this again.
send_write() {
  local fence
  fence=$(send_request "$fence_url") || { echo "$fence"; return 1; }
  send_request -H "netquorum-fence: $(cut -d '"' -f 4 <<<"$fence")" "$@"
}

quote_json() {
  local text=${1//\\/\\\\}
  echo "\"${text//\"/\\\"}\""
}

send_write -X PUT "$url" -d "{\"source\": $(quote_json "$2"), \"destination\": $(quote_json "$3"),
  \"bandwidth_mbps\": 100, \"max_delay_us\": 100000}"
trap 'send_write -X DELETE "$url"' EXIT
send_write -X PATCH "$url" -d '{"bandwidth_mbps": 200}'
