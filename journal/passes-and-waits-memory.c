// What memory allows for a server's passes. mem THREADS
#define _GNU_SOURCE
#include <immintrin.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <time.h>
#define B (64ul<<20)
static int N, R=8, cores[64]; static pthread_barrier_t bar;
static char *in[32], *ring[32], *res[32];
static struct {_Alignas(128) atomic_long posted, _p[15], read;} c[32];
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e3+t.tv_nsec/1e6;}
static char*al(size_t n,int huge){char*p=mmap(0,n+(2<<20),3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);p=(char*)(((size_t)p+(2<<20)-1)&-(2ul<<20));if(huge)madvise(p,n,MADV_HUGEPAGE);memset(p,1,n);return p;}
static inline __attribute__((always_inline)) void cp(char*t,char*f,size_t n,int m){
 if(m==2){asm volatile("rep movsb":"+D"(t),"+S"(f),"+c"(n)::"memory");return;}
 for(size_t i=0;i<n;i+=64){ if(m==3)_mm_prefetch(f+i+2048,_MM_HINT_NTA);else if(m!=4)_mm_prefetch(f+i+4096,_MM_HINT_T1);__m512i v=_mm512_loadu_si512(f+i);if(m==0||m==4)_mm512_stream_si512((void*)(t+i),v);else _mm512_store_si512(t+i,v);} _mm_sfence();}
static void copy(char*t,char*f,size_t n,int m){switch(m){case 0:cp(t,f,n,0);break;case 1:cp(t,f,n,1);break;case 2:cp(t,f,n,2);break;case 3:cp(t,f,n,3);break;case 4:cp(t,f,n,4);}}
static void sum(char*t,char**f,size_t n,int pf){for(size_t i=0;i<n;i+=256){__m512i v[4]={0};for(int r=0;r<R;r++)for(int k=0;k<4;k++){_mm_prefetch(f[r]+i+k*64+pf,_MM_HINT_T0);v[k]=_mm512_add_epi16(v[k],_mm512_load_si512(f[r]+i+k*64));}for(int k=0;k<4;k++)_mm512_stream_si512((void*)(t+i+k*64),v[k]);}}
static void rs(int me,size_t cell,int depth,int m,int pf){int h=me/R*R,l=me%R;long rounds=B/cell/R,s=0,d=0;
 while(d<rounds){long lr=1e9,lp=1e9;for(int r=0;r<R;r++){long a=c[h+r].read,b=c[h+r].posted;if(a<lr)lr=a;if(b<lp)lp=b;}
  if(s<rounds&&s<lr+depth){if(m>=0)for(int r=0;r<R;r++)if(r!=l)copy(ring[me]+((s%depth)*R+r)*cell,in[me]+(s*R+r)*cell,cell,m);c[me].posted=++s;}
  if(d<lp){char*f[8];for(int r=0;r<R;r++)f[r]=r==l||m<0?in[h+r]+(d*R+l)*cell:ring[h+r]+((d%depth)*R+l)*cell;sum(res[me]+d*cell,f,cell,pf);c[me].read=++d;}}}
#define T(name,body,...) {double best[3];for(int k=0;k<3;k++){c[me].posted=c[me].read=0;pthread_barrier_wait(&bar);double t=now();body;pthread_barrier_wait(&bar);best[k]=now()-t;}if(!me){printf(name,##__VA_ARGS__);printf(": %.1f %.1f %.1f\n",best[0],best[1],best[2]);}}
static void*run(void*a){int me=(long)a;cpu_set_t s;CPU_ZERO(&s);CPU_SET(cores[me],&s);sched_setaffinity(0,sizeof s,&s);int huge=!!getenv("HUGE");
 in[me]=al(B,0);ring[me]=al(16<<20,huge);res[me]=al(B/R,huge);int h=me/R*R;
 T("read",({__m512i v={0};for(size_t i=0;i<B;i+=64){_mm_prefetch(in[me]+i+4096,_MM_HINT_T1);v^=_mm512_load_si512(in[me]+i);}asm volatile(""::"v"(v));}));
 T("write nt",({for(size_t i=0;i<B;i+=64)_mm512_stream_si512((void*)(in[me]+i),_mm512_set1_epi8(1));}));
 for(int pf=512;pf<=2048;pf*=2)T("lent sum pf %d",rs(me,64<<10,4,-1,pf),pf);
 for(int m=0;m<5;m++)for(size_t cell=16;cell<=64;cell*=4)for(int d=2;d<=8;d*=4)T("stage mode %d cell %zu depth %d",rs(me,cell<<10,d,m,512),m,cell,d);
 for(int m=0;m<5;m++)for(int o=0;o<2;o++)T("out mode %d %s",({for(size_t i=0;i<B;i+=65536){size_t j=o?(i+B/R*(me%R))%B:i;copy(in[me]+j,res[h+j/65536%R]+j/65536/R*65536,65536,m);}}),m,o?"apart":"abreast");
 return 0;}
static atomic_long ball; static void pin(int k){cpu_set_t s;CPU_ZERO(&s);CPU_SET(k,&s);sched_setaffinity(0,sizeof s,&s);}
static void*pong(void*a){pin((long)a);for(long i=1;i<20000;i+=2){while(ball!=i);ball=i+1;}return 0;}
int main(int n,char**v){N=atoi(v[1]);cpu_set_t s;sched_getaffinity(0,sizeof s,&s);int k=0;for(int i=0;i<64;i++)if(CPU_ISSET(i,&s))cores[k++]=i;
 printf("ns:");for(int i=1;i<k;i++){pin(cores[0]);ball=0;pthread_t t;pthread_create(&t,0,pong,(void*)(long)cores[i]);ball=1;while(ball!=2);double t0=now();for(long j=2;j<20000;j+=2){while(ball!=j);ball=j+1;}pthread_join(t,0);printf(" %.0f",(now()-t0)*50);}puts("");
 pthread_barrier_init(&bar,0,N);pthread_t t[32];for(long i=0;i<N;i++)pthread_create(t+i,0,run,(void*)i);for(int i=0;i<N;i++)pthread_join(t[i],0);}
