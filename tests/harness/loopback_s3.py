"""An S3 endpoint on loopback whose responses a test can replace, delay or corrupt.

The objects are in memory. If SANDBOX_MINIO names a MinIO executable, they are in a MinIO server.
"""

import hashlib
import http.client
import os
import socket
import threading
import uuid
from contextlib import suppress
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote
from xml.sax.saxutils import escape

import botocore.session
from botocore.config import Config

from tests.harness.commands import poll_until, require_precondition

# A launcher's lock is named after the store's URL, so each test process needs its own bucket name.
BUCKET_NAME = f"bucket-{uuid.uuid4().hex[:12]}"
ACCESS_KEY, SECRET_KEY = "dummy-id", "dummy-secret"
OUTPUT_PREFIX = "store/job/output/"


@dataclass
class Request:
    method: str
    target: str
    headers: dict
    body: bytes

    @property
    def key(self):
        return unquote(self.target.partition("?")[0]).removeprefix("/").partition("/")[2]

    @property
    def query(self):
        return dict(parse_qsl(self.target.partition("?")[2], keep_blank_values=True))


@dataclass
class Response:
    status: int = 200
    body: bytes = b""
    headers: dict = field(default_factory=dict)


def format_elements(**values):
    return "".join(f"<{name}>{escape(str(value))}</{name}>" for name, value in values.items())


def create_document(root_name, content, status=200):
    text = f'<?xml version="1.0" encoding="UTF-8"?>\n<{root_name}>{content}</{root_name}>'
    return Response(status, text.encode())


def create_error(status, code):
    return create_document("Error", format_elements(Code=code, Message=code), status)


def compute_etag(data):
    return f'"{hashlib.md5(data).hexdigest()}"'


class MemoryBucket:
    """Implements the S3 requests that tideover sends to an unversioned bucket."""

    def __init__(self):
        self._objects, self._uploads, self._lock = {}, {}, threading.Lock()

    def send_request(self, request):
        with self._lock:
            if "uploads" in request.query or "uploadId" in request.query:
                return self._handle_multipart(request)
            if request.method == "PUT":
                return self._put_object(request, request.body)
            if request.method == "DELETE":
                self._objects.pop(request.key, None)
                return Response(204)
            return self._get_object(request) if request.key else self._list_objects(request.query)

    def _put_object(self, request, data):
        previous = self._objects.get(request.key)
        etag = None if previous is None else compute_etag(previous)
        is_conflict = "if-none-match" in request.headers and previous is not None
        if is_conflict or request.headers.get("if-match", etag) != etag:
            return create_error(412, "PreconditionFailed")
        self._objects[request.key] = data
        return Response(headers={"ETag": compute_etag(data)})

    def _get_object(self, request):
        if (data := self._objects.get(request.key)) is None:
            return create_error(404, "NoSuchKey")
        headers = {"ETag": compute_etag(data), "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}
        if "range" not in request.headers:
            return Response(200, data, headers)
        first, last = request.headers["range"].removeprefix("bytes=").split("-")
        start, end = int(first), min(int(last or len(data)) + 1, len(data))
        if start >= end:
            return create_error(416, "InvalidRange")
        headers["Content-Range"] = f"bytes {start}-{end - 1}/{len(data)}"
        return Response(206, data[start:end], headers)

    def _list_objects(self, query):
        prefix, contents, directories = query.get("prefix", ""), "", set()
        for key in sorted(key for key in self._objects if key.startswith(prefix)):
            name, separator, _ = key.removeprefix(prefix).partition("/")
            if separator and "delimiter" in query:
                directories.add(f"{prefix}{name}/")
                continue
            size, modified = len(self._objects[key]), "2026-01-01T00:00:00Z"
            elements = format_elements(Key=key, Size=size, LastModified=modified)
            contents += f"<Contents>{elements}</Contents>"
        for directory in sorted(directories):
            contents += f"<CommonPrefixes>{format_elements(Prefix=directory)}</CommonPrefixes>"
        return create_document("ListBucketResult", contents)

    def _handle_multipart(self, request):
        if "uploads" in request.query:
            self._uploads[upload_id := uuid.uuid4().hex] = {}
            elements = format_elements(UploadId=upload_id)
            return create_document("InitiateMultipartUploadResult", elements)
        if (parts := self._uploads.get(request.query["uploadId"])) is None:
            return create_error(404, "NoSuchUpload")
        if request.method == "PUT":
            parts[int(request.query["partNumber"])] = request.body
            return Response(headers={"ETag": compute_etag(request.body)})
        response = Response(204)
        if request.method == "POST":
            response = self._put_object(request, b"".join(parts[key] for key in sorted(parts)))
            if response.status != 200:
                return response
            elements = format_elements(ETag=response.headers["ETag"])
            response = create_document("CompleteMultipartUploadResult", elements)
        del self._uploads[request.query["uploadId"]]
        return response


class RemoteBucket:
    """Forwards requests to a server on loopback, with their signatures intact."""

    def __init__(self, port):
        self._port = port

    def send_request(self, request):
        connection = http.client.HTTPConnection("127.0.0.1", self._port, timeout=60)
        try:
            connection.request(request.method, request.target, request.body, request.headers)
            response = connection.getresponse()
            omitted = ("content-length", "transfer-encoding", "connection", "date", "server")
            headers = {k: v for k, v in response.getheaders() if k.lower() not in omitted}
            return Response(response.status, response.read(), headers)
        finally:
            connection.close()


class LoopbackServer:
    """An HTTP server that passes each request to the attribute `handle_request`.

    If that returns None, the connection is closed without a response.
    """

    def __init__(self, handle_request):
        self.handle_request, server = handle_request, self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def serve_request(self):
                headers = {name.lower(): value for name, value in self.headers.items()}
                body = self.rfile.read(size := int(headers.get("content-length", 0)))
                request = Request(self.command, self.path, headers, body)
                if len(body) < size or (response := server.handle_request(request)) is None:
                    self.close_connection = True
                    return
                self.send_response(response.status)
                for item in {**response.headers, "Content-Length": len(response.body)}.items():
                    self.send_header(*item)
                self.end_headers()
                if self.command != "HEAD":
                    self.wfile.write(response.body)

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve_request

            def handle(self):
                with suppress(ConnectionError):
                    super().handle()

            def log_message(self, *arguments):
                pass

        class Server(ThreadingHTTPServer):
            request_queue_size = 256

        self._server = Server(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def close(self):
        self._server.shutdown()
        self._server.server_close()


def start_minio(job, executable):
    """Start MinIO with one empty bucket, and return its port."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    (job.root / "minio" / BUCKET_NAME).mkdir(parents=True)
    job.environment.update(
        MINIO_ROOT_USER=ACCESS_KEY,
        MINIO_ROOT_PASSWORD=SECRET_KEY,
        MINIO_UPDATE="off",
        MINIO_BROWSER="off",
    )
    address = f"127.0.0.1:{port}"
    job.start_process(executable, "server", "--address", address, job.root / "minio")

    def is_ready():
        with suppress(OSError):
            request = Request("GET", "/minio/health/cluster", {}, b"")
            return RemoteBucket(port).send_request(request).status == 200

    require_precondition(poll_until(is_ready), "MinIO starts")
    return port


class S3Endpoint(LoopbackServer):
    """Becomes the store of `job`. `forward_request` gives the bucket's own response."""

    def __init__(self, job):
        executable = os.environ.get("SANDBOX_MINIO")
        bucket = RemoteBucket(start_minio(job, executable)) if executable else MemoryBucket()
        self.forward_request = bucket.send_request
        super().__init__(self.forward_request)
        self._direct_server = LoopbackServer(self.forward_request)
        for name in list(job.environment):
            if name.startswith("AWS_") or name.lower().endswith("_proxy"):
                del job.environment[name]
        job.environment.update(
            AWS_ACCESS_KEY_ID=ACCESS_KEY,
            AWS_SECRET_ACCESS_KEY=SECRET_KEY,
            AWS_ENDPOINT_URL=self.url,
            AWS_EC2_METADATA_DISABLED="true",
        )
        job.store_location, job.read_output = f"s3://{BUCKET_NAME}/store", self.read_output
        self.client = botocore.session.Session().create_client(
            "s3",
            "us-east-1",
            endpoint_url=self._direct_server.url,
            aws_access_key_id=ACCESS_KEY,
            aws_secret_access_key=SECRET_KEY,
            config=Config(proxies={}, request_checksum_calculation="when_required"),
        )

    def list_keys(self, prefix):
        paginator = self.client.get_paginator("list_objects_v2")
        pages = paginator.paginate(Bucket=BUCKET_NAME, Prefix=prefix)
        return [item["Key"] for page in pages for item in page.get("Contents", [])]

    def read_object(self, key):
        return self.client.get_object(Bucket=BUCKET_NAME, Key=key)["Body"].read()

    def read_output(self):
        keys = self.list_keys(OUTPUT_PREFIX)
        return {key.removeprefix(OUTPUT_PREFIX): self.read_object(key) for key in keys}

    def intercept_once(self, is_selected, handle_request):
        """Pass the first selected request to `handle_request`. Return a list that receives it."""
        requests, lock = [], threading.Lock()

        def dispatch_request(request):
            with lock:
                is_first = not requests and is_selected(request)
                if is_first:
                    requests.append(request)
            return handle_request(request) if is_first else self.forward_request(request)

        self.handle_request = dispatch_request
        return requests

    def close(self):
        super().close()
        self._direct_server.close()
