"""Probes of the public names, of bad input, and of the benchmark's file formats."""

import json
import re

RESERVATION_FIELDS = "id state bandwidth_mbps delay_us path binding_label"
VIEW_FIELDS = "age_ms session_token links"
QUORUM_FIELDS = "class write_quorum read_quorum adaptive reason"
BAD_INTEGERS = [0, -1, 1.5, "abc", True, [], {}, None, 2**63, 1e30]
BAD_RESERVE_FIELDS = {
    "source": ["", "nowhere", 5, None, []],
    "destination": ["", "nowhere", "s5", None],
    "bandwidth_mbps": [*BAD_INTEGERS, 4000001, 2**32 + 1],
    "max_delay_us": BAD_INTEGERS,
    "wait_for": ["DOWN", "soon", 9, -1],
    "request_id": [-1, "abc", 2**64],
    "unknown_field": [1],
    "match": [5, "all", []],
    "id": ["another"],
}
BAD_MATCH_FIELDS = {
    "vlan": [4096, -1],
    "in_port": [-1, 2**32 - 1, 2**32],
    "egress_port": [-1, 2**32 - 1],
    "ipv4_source": ["10.0.0.0/33", "10.0.0.256/32", "::1/128", "10.0.0.1/8", "10.0.0/8", "10.0.0.0/"],
    "ipv4_destination": ["host", "10.0.0.0/-1"],
}
BAD_LINK_FIELDS = {
    "source": ["nowhere", ""],
    "target": ["nowhere"],
    "source_port": [0, -1, 2**32 - 1],
    "target_port": [0],
    "capacity_mbps": [-1, 2**63 - 1],
    "delay_us": [-1, 2**63 - 1],
}
BAD_QUERIES = {
    "/v1/reservations": {"page_size": [-1, 10001, "x"], "page_token": ["x", "-1", "9" * 30]},
    "/v1/links": {
        "switch": ["nowhere"],
        "port": [1, -1],
        "page_size": [-1, 50001],
        "page_token": ["x", "-1"],
        "fullest": ["maybe"],
    },
    **dict.fromkeys(
        ["/v1/topology", "/v1/load"],
        {
            "region": ["nowhere"],
            "switch": ["nowhere"],
            "port": [1],
            "partial": ["maybe"],
            "session_token": ["!", "AAAA", "_" * 40],
        },
    ),
}
BAD_COMMANDS = [
    "reserve r --source s0 --destination nowhere --bandwidth-mbps 1 --max-delay-us 9",
    "reserve r --source s0",
    "resize absent --bandwidth-mbps 1",
    "resize r --bandwidth-mbps x",
    "release absent",
    "get absent",
    "list --timeout -1",
    "owner nowhere",
    "links --port 1",
    "links --fullest -1",
    "topology --region nowhere",
    "load --switch nowhere",
    "quorum nothing",
    "quorum reservation --write-quorum 1 --read-quorum 1",
    "status --url nonsense",
    "trace absent",
    "topology load absent.json",
    "local fault kill c99",
    "local fault explode c1",
    "local network down nowhere",
    "local network down s0 99",
]


def expect_fields(probes, name, value, fields):
    probes.expect_equal(f"fields missing from {name}", [f for f in fields.split() if f not in value], [], value)


def probe_names(probes):
    cluster = probes.cluster
    expect_fields(probes, "cluster.json", cluster.controllers["c1"], "id region api_url pid data_directory")
    reply = probes.call_reservation("reserve", "a/b %é?", probes.create_request())["reply"]
    expect_fields(probes, "a reservation", reply, RESERVATION_FIELDS)
    expect_fields(probes, "a hop", reply["path"][0], "switch in_port out_port")
    probes.expect_equal("an id is text", reply["id"], "a/b %é?")
    match = {
        "in_port": 50,
        "vlan": 7,
        "ipv4_source": "10.1.0.0/16",
        "ipv4_destination": "10.2.0.0/16",
        "egress_port": 51,
    }
    reply = probes.call_reservation("reserve", "matched", probes.create_request(match=match, max_delay_us=2**63 - 1))[
        "reply"
    ]
    probes.expect_equal(
        "a match sets the edge ports",
        [reply["match"], reply["path"][0]["in_port"], reply["path"][-1]["out_port"]],
        [match, 50, 51],
    )
    for allow_overlap, expected in ((False, "MATCH_CONFLICT"), (True, "OK")):
        request = probes.create_request(match={"vlan": 7}, allow_overlap=allow_overlap)
        probes.expect_equal(
            f"an overlapping match with allow_overlap {allow_overlap}",
            probes.call_reservation("reserve", "overlapping", request)["outcome"],
            expected,
        )
    for path, fields in {
        "/v1/switches/s0/owner": "controller epoch",
        "/v1/topology": VIEW_FIELDS,
        "/v1/topology?region=region1": VIEW_FIELDS,
        "/v1/load?region=region1": VIEW_FIELDS,
        "/v1/load?switch=s0": VIEW_FIELDS,
        "/v1/links?switch=s0&port=1": "links",
        "/v1/status": "leader",
        "/metrics": "",
        "/healthz": "",
        "/readyz": "",
    }.items():
        event = probes.send_request("GET", path)
        probes.expect_equal(f"GET {path}", event["outcome"], "OK", event)
        expect_fields(probes, path, event["reply"], fields)
    for quorum in probes.send_request("GET", "/v1/quorums")["reply"]["quorums"]:
        expect_fields(probes, "a quorum", quorum, QUORUM_FIELDS)
    for command, fields in {
        "reserve cli --source s0 --destination s3 --bandwidth-mbps 1 --max-delay-us 99999": RESERVATION_FIELDS,
        "resize cli --bandwidth-mbps 2": RESERVATION_FIELDS,
        "get cli": RESERVATION_FIELDS,
        "list": "reservations",
        "trace cli": "outcome",
        "release cli": "id",
        "links": "links",
        "owner s0": "controller epoch",
        "topology": VIEW_FIELDS,
        "load": VIEW_FIELDS,
        "quorum": "quorums",
        "status": "leader",
    }.items():
        expect_fields(probes, command, json.loads(cluster.run_command(*command.split(), "--json").stdout), fields)


def probe_bad_requests(probes):
    def expect_refusal(field, method, path, request):
        """`field` is a regular expression, which must match a whole word of the message."""
        event = probes.send_request(method, path, request)
        probes.expect_equal(
            f"a bad {field} is refused by name",
            [
                event["outcome"] in ("INVALID_ARGUMENT", "NOT_FOUND"),
                bool(re.search(f"(?<![a-z]){field}(?![a-z])", event["reply"].get("message", ""))),
            ],
            [True, True],
            [method, path[:60], request if isinstance(request, dict) else "", event["reply"]],
        )

    def list_cases(table):
        return [(field, value) for field, values in table.items() for value in values]

    probes.call_reservation("reserve", "kept", probes.create_request())
    state = [probes.list_reservations(), probes.send_request("GET", "/v1/inventory")["reply"]]
    for field, value in list_cases(BAD_RESERVE_FIELDS):
        expect_refusal(field, "PUT", "/v1/reservations/bad", {**probes.create_request(), field: value})
    for field, value in list_cases(BAD_MATCH_FIELDS):
        expect_refusal(field, "PUT", "/v1/reservations/bad", probes.create_request(match={field: value}))
    for value in BAD_RESERVE_FIELDS["bandwidth_mbps"]:
        expect_refusal("bandwidth_mbps", "PATCH", "/v1/reservations/kept", {"bandwidth_mbps": value})
    for encoded_id in ("", "x" * 129, "a%0Ab", "%ff"):
        expect_refusal("id", "PUT", f"/v1/reservations/{encoded_id}", probes.create_request())
    for body in (b"", b"{", b"[]", b"null", b"\xff", b"{} {}", b"[" * 5000, b" " * 70000):
        expect_refusal(".+", "PUT", "/v1/reservations/bad", body)
    for field, value in list_cases(BAD_LINK_FIELDS):
        expect_refusal(field, "PUT", "/v1/inventory", {"links": [{**probes.link, field: value}]})
    for field, value in (("id", ""), ("dpid", 1), ("region", "")):
        expect_refusal(
            field, "PUT", "/v1/inventory", {"nodes": [{"id": "new", "dpid": 99, "region": "region0", field: value}]}
        )
    for path, table in BAD_QUERIES.items():
        for field, value in list_cases(table):
            expect_refusal(field, "GET", path, {field: value})
    expect_refusal("nowhere", "GET", "/v1/switches/nowhere/owner", None)
    expect_refusal("class", "PUT", "/v1/quorums/nothing", {"adaptive": True})
    count = len(probes.recorder.urls)
    for write_quorum, read_quorum in (
        (0, 0),
        (count // 2, count),
        (count - 1, 1),
        (count + 1, 1),
        (-1, count),
        (count, 0),
        (2**31 - 1, 2**31 - 1),
    ):
        expect_refusal(
            "(write|read)_quorum",
            "PUT",
            "/v1/quorums/reservation",
            {"write_quorum": write_quorum, "read_quorum": read_quorum},
        )
    probes.expect_equal(
        "bad requests change nothing",
        [probes.list_reservations(), probes.send_request("GET", "/v1/inventory")["reply"]],
        state,
    )


def probe_bad_commands(probes):
    for command in BAD_COMMANDS:
        result = probes.cluster.run_command(*command.split(), check=False)
        probes.expect_equal(
            f"'{command}' fails with a message and no stack trace",
            [result.returncode in (1, 2), bool(result.stderr), "Exception" in result.stderr],
            [True, True, False],
            result.stderr,
        )


def probe_benchmark_files(probes):
    cluster = probes.cluster
    trace = [
        {"at_ms": at_ms, "op": "reserve", "id": f"r{index}", "region": "region0", **probes.create_request(100)}
        for index, at_ms in enumerate([-2, -1, 12.5])
    ]
    trace += [
        {"at_ms": 13, "op": "resize", "id": "r2", "bandwidth_mbps": 200, "region": "region1"},
        {"at_ms": 14, "op": "release", "id": "r0", "region": "region2"},
        {"at_ms": 15, "op": "get", "id": "r0", "region": "region0"},
        {"at_ms": 900, "op": "link_down", "switch": "s5", "port": 2},
        {"at_ms": 1500, "op": "link_up", "switch": "s5", "port": 2},
        {"at_ms": 1600, "op": "switch_down", "switch": "s9"},
        {"at_ms": 2000, "op": "switch_up", "switch": "s9"},
        {"at_ms": 9000, "op": "get", "id": "r2", "region": "region0"},
    ]
    faults = [
        {"at_ms": 2500, "fault": "pause", "targets": {"group": "a", "count": 1, "pick": "includes_leader"}},
        {"at_ms": 3500, "fault": "resume", "targets": {"group": "a"}},
        {"at_ms": 4000, "fault": "partition", "targets": {"group": "b", "region": "region2"}},
        {"at_ms": 4500, "fault": "heal", "targets": {"group": "b"}},
        {
            "at_ms": 5000,
            "fault": "kill",
            "targets": {"group": "c", "count": 1, "pick": "random", "excludes_group": "a"},
        },
        {"at_ms": 5100, "fault": "wipe_disk", "targets": {"group": "c"}},
        {"at_ms": 5200, "fault": "restart", "targets": {"group": "c"}},
        {
            "at_ms": 5300,
            "fault": "resume",
            "targets": {"group": "d", "count": 1, "pick": "regions", "regions": ["region0", "region1"]},
        },
    ]
    trace_file, faults_file, report_file, history_file = (
        cluster.directory.with_name(name) for name in ("trace.jsonl", "faults.json", "report.json", "bench.history")
    )
    trace_file.write_text("".join(json.dumps(line) + "\n" for line in trace))
    faults_file.write_text(json.dumps(faults))
    cluster.run_command(
        "bench", "--trace", trace_file, "--faults", faults_file, "--report", report_file, "--history", history_file
    )
    report = json.loads(report_file.read_text())
    expect_fields(probes, "the report", report, "operations_per_second outcome_counts committed_ids")
    for name in ("commit_ms", "install_ms", "read_ms", "restore_ms", "view_age_ms"):
        expect_fields(probes, name, report.get(name, {}), "p50 p99 max")
    probes.expect_equal(
        "the replay's outcome",
        [sorted(report["committed_ids"]), report["outcome_counts"].get("NOT_FOUND")],
        [["r1", "r2"], 1],
        report,
    )
    result = cluster.run_launcher("check", history_file, check=False)
    probes.expect_equal("check accepts the replay's history", result.returncode, 0, result.stdout)
    probes.expect_equal("all controllers are ready after the replay", cluster.wait_until_ready(probes.recorder), True)


PROBES = [probe_names, probe_bad_requests, probe_bad_commands, probe_benchmark_files]
