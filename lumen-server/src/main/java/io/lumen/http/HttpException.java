package io.lumen.http;

import io.netty.handler.codec.http.HttpResponseStatus;

/** Refuses a request with a status code and a message for the client. */
final class HttpException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Response response;

  HttpException(HttpResponseStatus status, String message) {
    this(Response.createError(status, message));
  }

  HttpException(Response response) {
    super(response.getStatus().toString(), null, false, false);
    this.response = response;
  }

  Response getResponse() {
    return response;
  }
}
