"""Requests for the checks that do not judge time, and must pass on a machine whose cores or disk stand still for a moment."""

import time

import requests

# Parameters for a search.
PATIENT = {"deadline_ms": 10_000}


def write(method: str, url: str, token: str, body: str = "") -> requests.Response:
    """Sends a write that may be repeated, again while its node asks for that with a 503."""
    end = time.monotonic() + 60
    while (reply := requests.request(method, url, data=body, headers={"Authorization": "Bearer " + token})).status_code == 503 and time.monotonic() < end:
        time.sleep(0.5)
    return reply
