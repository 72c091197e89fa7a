// Preloaded into each node. Appends the secrets in every heap buffer that is freed or resized to the file
// $AUDIT_SECRETS_FILE. A decrypted packet passes through such a buffer, which is reused within milliseconds.
#define _GNU_SOURCE
#include <fcntl.h>
#include <malloc.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

// As in SECRET_PATTERN of record.py.
#define CANARY "zqsecret"
#define SECRET_BYTES 20

void __libc_free(void *buffer);
void *__libc_realloc(void *buffer, size_t size);

static int log_descriptor = -1;

__attribute__((constructor)) static void open_log(void) {
    log_descriptor = open(getenv("AUDIT_SECRETS_FILE"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    if (log_descriptor < 0) abort();
}

static void log_secrets(char *buffer) {
    if (!buffer || log_descriptor < 0) return;
    char *end = buffer + malloc_usable_size(buffer);
    while ((buffer = memmem(buffer, end - buffer, CANARY, strlen(CANARY))) && end - buffer >= SECRET_BYTES) {
        if (write(log_descriptor, buffer, SECRET_BYTES) != SECRET_BYTES) abort();
        buffer += SECRET_BYTES;
    }
}

void free(void *buffer) {
    log_secrets(buffer);
    __libc_free(buffer);
}

void *realloc(void *buffer, size_t size) {
    log_secrets(buffer);
    return __libc_realloc(buffer, size);
}
